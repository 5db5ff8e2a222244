# Secondaries fall behind a hot card without limit, and one kill then stops its shard

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A bot paid at ever new merchants, with a card that has a counter `by` merchant of 10,000 groups. After two minutes, a kill of the primary stopped the shard for 20 to 28 s.
One allowed batch for such a card held its shard for 7 s, and 150 MB of log took 43 s to replay.

**Cause.** Every limit counted bytes, and such an update of under 100 bytes took 100 µs, since it read all the groups. A secondary acknowledges at its fsync, and nothing slowed a primary whose secondaries couldn't apply what it took.

**Fix.** [Work is budgeted by its time](../work-by-time.md). A primary refuses the hot key, and at last every event, before its best successor is 3 s of applying behind.
A copy is checkpointed once its replay would take 2 s. A burst of updates finds its groups through an index.

**Test.** In `internal/proof/sim`: `TestABotThatSecondariesCannotApplyDelaysNoFailover`, `TestAShardWithoutAHotKeyTakesWhatItsSecondariesCanApply`, `TestASuccessorsOldBacklogStopsNoWrites`,
`TestARestartOfAllNodesReplaysOnlySecondsOfACostlyShard` and `TestACostlyHotKeyDoesNotHoldItsNeighboursWrites`. In `internal/engine`: `TestABatchReadsALargeCountersGroupsOnlyAFewTimes`.

**Cost.** Two readings of the clock for each batch of tasks, and a list in the heartbeats of a secondary that is behind. A costly hot key is refused sooner. Until a cluster has rules 8, its secondaries report nothing.
