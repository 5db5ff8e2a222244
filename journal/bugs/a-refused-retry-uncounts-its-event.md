# A new primary stops counting an event whose retry has the next schema

State: fixed

Found by a review of the tests, which repeated a judged run on crowded cores.

**How it showed.** `TestAJudgedLoadThroughHandoversChangesOfFieldsErasuresAndARestore` broke "Bursts are stopped" in 1 of 40 runs with more late events, and in 3 of 40 that also had five times the bursts.
One primary, in one epoch, answered racing checks with 1, 2, 3 and 3. Each case came within seconds of a kill, and during a change of the schema. The answers that were looked at had `may_miss_concurrent`.

**Cause.** For 40 seconds after an unplanned election, a primary keeps the retries that it refuses (`NoteRefusedRetry`). If the sender has the next schema before the shard does, `pendingList.inherit`
replaces the kept update with an encoding that the shard can't read yet. The event is then left out until the shard has that schema. `pendingList.finish` guards against the same replacement.
The test shows this cause. A record has no single attempts, so it doesn't prove that those runs met it.

**Fix.** Both now ask `keepsReadableEncoding`.

**Test.** One in `internal/replicaset` failed before. It went with the kept retries when a check became [one operation](../one-operation.md). A refused event of another schema now only flags its entity: `TestAnUnadmittedUpdateOfAnEarlierSchemaIsReportedUntilItIsSaved` in `internal/engine`, and `TestAnEventThatItsEntryRefusesForItsSchemaFlagsItsEntity` in the simulator.
