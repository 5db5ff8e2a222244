# A very slow node keeps its primaries, or gets them back every 5 seconds

State: fixed

Found by an independent tester.

**How it showed.** With round trips of 350 ms, or behind a link of 10 Mbit/s, a node led its shards for as long as the fault lasted, while the status said that others did. A node whose large packets were lost was handed its shards back every 5 s, and they failed writes for 17 s of 30.

**Cause.** A handover needed a follower that kept up and was fresh, and a log that drained in 300 ms. A slow enough primary makes all three impossible. The pause between handovers grew only if the successor's resignation arrived, and that was stuck behind the lost packet.

**Fix.** A slow primary that lags hands over to any healthy follower that grants it leases, waits 1.5 s for its log to drain, and then resigns. A node also counts as slow if [its commits are late and its peers' are not](../judging-a-node-by-its-work.md), which brings the probation that doubles.

**Test.** `TestAVerySlowNodeHandsOver`, `TestANodeWhoseEntriesArriveLateHandsOver`, `TestANodeThatCannotCommitIsLeftOutForLonger` and `TestNoNodeIsBlamedForCommitsThatOthersDelay` in the simulator.

**Cost.** A fault that shows only under a primary's load costs up to about 3 s of writes at the end of each probation. After a resignation, answers are flagged as after any election.
