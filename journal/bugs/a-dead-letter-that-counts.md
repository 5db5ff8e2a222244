# A dead letter said that it didn't count, and did

State: fixed

**Found by** an independent tester of streams, in two forms. The runbook imports such letters with `--disjoint`, and so counted them twice.

1. A record reused an ID with another card. The merchant rejected it and the card saved it. The letter went by the one shard's outcome.
2. A late resend was read before its original, which waited in another partition. The look-up took "not yet" for "never".

**Fix.** A letter says `false` only with proof. A shard's rejection may count if the event has other entities. An invalid record or an oversized batch may always count, since a
check may have saved its event and nothing can look that up. A late event may count until every partition has come 5 minutes past its time.

A first plan was to wait for 10 minutes, which also covers an original that its producer backdates and sends after the resend. But then every letter of a 6-minute outage
says `true`, and the runbook's import is never allowed. Such an original is over 5 minutes late, and [should not be saved at all](a-stream-saves-late-events.md).

**Tests.** `TestALetterMayCountIfAnotherEntitySavedItsEvent` and `TestALateResendMayCountWhileAnotherPartitionCanBringItsOriginal` (`internal/tools/backfill`). The runbook's
test now lets its consumer catch up before the late records come.

**Cost.** More letters say `true`, in a backlog nearly all, and their period needs a repair if an import is refused.
