# A repair ends the marks of dead letters without a count

State: fixed

Found by an independent tester.

**How it showed.** A card had one saved payment and three dead letters. A repair from an export with only the saved one exited with 0, and the count was then 1, complete, in three cases:

- The repair had `--entity`.
- No object took those records, so only a later object's fill would have inherited their marks.
- The marks had expired, and a new object that kept more was filled afterwards.

**Cause.** A repair asks for `--events` where the ledger reports a gap. A repair of entities skipped that rule, and the ledger reports only the marks that flag an answer now. Both repairs ended the marks all the same.
A fill also printed its repair without `--events`, since it went by the ledgers from before it had inherited the marks.

**Fix.** A repair asks each shard which marks it would end (`InspectMarked`), and needs `--events` if there is one. Before the switch to version 6, any mark on an entity's shard counts. A job's last advice goes by the ledgers that it has left.

**Test.** `TestARepairEndsNoMarkWithoutACount`, `TestAnEntitysRepairNeedsNoCountForAnothersMark`, `TestAnEntitysRepairNeedsACountForAMarkBeforeTheSwitch` and `TestAFillPrintsARepairWithTheCountThatItsFlagNeeds` in `internal/tools/backfill`.
Two older tests repaired a given-up event without a count, and now give one.

**Cost.** One more query for each shard, or for each named entity. A printed repair can lack `--events` if only such hidden marks need it, and its refusal then asks for that.

`TestAnEntitysRepairNeedsACountForAMarkBeforeTheSwitch` went with [the code that served an older release](../serving-only-the-last-release.md).
