# A large reduction in a check that saves first stalls its shard's other checks

State: fixed

Found by an independent tester.

**How it showed.** One caller checked a merchant of 10,000 rows with 24 reductions. About 3% of the small checks of other cards, with 8 ms, failed or were doubted.

**Cause.** The event took its whole answer along into the log's queue, so the reductions ran under the lock of the shard's pending list.

**Fix.** The event is admitted once the rows are copied, and they are reduced after the unlock. The reply leaves with whichever ends last, the commit or the reductions (`requests/heldanswer.go`). 1 of 7,105 small checks then failed or was doubted.

**Test.** `TestAReplyWaitsForBothItsCommitAndItsReductions`. No test times the lock.

**Cost.** A lock for each held answer.
