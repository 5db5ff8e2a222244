# A nested name rejects an event that doesn't need that field

State: fixed

[One rule for all records](../needed-values.md) has replaced this fix: a nested name rejects nothing. Tests: `TestARecordsLacksDependOnlyOnItAndTheMapping` and `TestAFileIsRefusedOnlyIfItIsAmbiguous`.

The rest of this file is from before that rule, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 has it too.

**How it showed.** Only payments' amounts were summed. Views with `cart.amount` were dead letters, so their count was 0 of 20, complete. After a field `country` was added for logins,
every payment with `billing.country` was a dead letter, or stopped the consumer.

**Cause.** `findDoubt` in `internal/ingest/json.go` asked whether any event needs the field, and not whether this one does.

**Fix.** It runs once the row is built, and rejects the record only if an object or a sighting would miss the field in this event. Files are read in the same way, so a repair keeps those events.

**Regressions of the fix,** both found by an independent tester, and fixed.

- Refunds moved `refund_amount` to `refund_details.amount`. That is a namesake of `amount`, which refunds don't need, so nothing rejected them, and a namesake was evidence for no other field. Their sum was 0 of 500, complete,
  and a file of them was accepted. Now a namesake that the record lacks the field for, and isn't rejected for, goes to the survey and the watch as any ignored column does (`releaseNamesakes`).
  To reject such a record again would have dropped views with `cart.amount` wherever an optional field has a similar name. As in 18b4357, a namesake is no evidence in a record that also has its own field.
  That could [flag a healthy stream](an-optional-field-flags-a-healthy-stream.md), until that rule replaced it.
- `replay` accepted logins with only `context.device_id`, by which the check asks, since no object saves logins. Every value was null. Replay now gives the reader the fields of the check's keys and members,
  and of `--label`, `--on`, `--arrival` and `--sent`, and a namesake of those rejects any row, as it did before.
  That holds only for a field that one of the check's objects uses. Any other nested `--label` is null, with only a note, if some record has it at the top.

**Tests.** `TestANamesakeRejectsOnlyAnEventThatNeedsTheField` and `TestANamesakeThatAnEventDoesNotNeedIsEvidenceForOtherFields` in `internal/ingest`, and `TestAValueThatOnlyTheReplayNeedsIsNotLostByNesting` in `internal/tools/replay`.
