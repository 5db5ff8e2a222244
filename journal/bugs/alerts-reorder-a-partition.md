# A consumer with alerts saves a partition out of order

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A transaction unblocked and then blocked each of 300 accounts, in one millisecond. With `--check`, 60 or more ended unblocked, and the answers were complete.

**Cause.** A wave kept apart only the records that share an entity which the check reads. But each check saved its event for every entity, so records of one account were saved at once.

**Fix.** The check saves its event only for the entity types that it reads. The stream saves the rest, in order. [The design](../alerts-in-order.md) has the alternatives.

**Cost.** An alert's `result.status` speaks only of those types, and is `pending` if the event has none of them.

**Test.** `TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel`.
