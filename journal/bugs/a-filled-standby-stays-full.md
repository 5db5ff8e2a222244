# A standby that a passing burst had filled stayed full

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A standby had half of its source's memory. A burst filled it, and it stayed full after the burst had expired. Its status and its lag showed that, and `lately promote` failed.

**Cause.** A full node refuses every replay, and only a replay moves a following shard's stamp, so nothing expires.

**Fix.** After a refusal, `lately standby` or `lately promote` looks at the newest checkpoints. If they take at most half of each node's budget, shards skip to them, one more on each full node every half second until there is room, and then the rest. Each is downloaded before its shard is discarded. If they don't fit, the command puts a request for new ones in the archive, which nodes look for every 5 seconds. If those don't fit either, the standby is too small for its data, and the refusal asks for more `--memory`.

Admitting replays past the budget would have a small standby killed for its memory. Expiring by the standby's own clock would make it differ from its source. The first fix stopped once there was room, and in 13 of 20 runs the other shards replayed the burst and filled the node again. The margin is wide because a shard whose checkpoint didn't fit would stay empty.

**The second fix.** In release a680ff8b the standby needed about 93 seconds after a burst, and `promote` failed meanwhile in 5 of 9 runs. The client retried each refusal for 30 seconds, and checkpoints were asked for once a minute at most.
When both commands waited for the same checkpoints, the one that came second found nothing left to skip to, and returned its old refusal.

Now a watcher ends the replay once a node is full, and a command fails only if a node is still full after a round in which it could do nothing. At first an error in that round still ended it, and 1 of 20 runs of the test failed so, on a request that had timed out after room was made. The back-off is gone. After its first request, the standby has the nodes report
their shards' memory through the archive, and asks again when that fits. It can't ask the first region's status instead, since only that region must be able to reach the other. Checkpoints are smaller than their shards by an unknown factor, so between
all and half of the budget it asks each time that the memory has fallen by an eighth. Asking only at a half would have left a standby that is usually 60% full waiting for the hourly checkpoints.

**Test.** `TestAPromotionGoesOnIfTheStandbyHasMadeRoomMeanwhile`, `TestAStandbyThatABurstHasFilledGoesOnOnceThatHasExpired`, `TestAPromotionOfAFilledStandbyAsksForCheckpoints` and `TestAStandbyThatIsTooSmallGoesOnWithMoreMemory` in `internal/proof/e2e`.

**Cost.** Each node reads one more small object every 5 seconds. While a standby stays full, each also writes one, and a standby that is too small gets no further checkpoints. If the source is lost before the burst has expired, the standby needs more memory.
