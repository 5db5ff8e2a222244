# A node whose memory or disk is full never catches up

State: fixed, but for [a limit](../inherent-limits.md)

Found by an independent tester.

**How it shows.** A node that was full and behind stayed behind, and all its shards refused events. With a full disk, a node also took no new map. In the simulator, a failover among full disks left a shard unable to answer.

**Cause.** `receivePages` (`internal/eventloop/transfer.go`) refuses a checkpoint at the budget, though it would replace a copy, and the primary sends no entries meanwhile. `Receive` (`internal/store/pages.go`) and the map's file don't draw on the disk's reserve. A primary goes only by its own room.

**Fix.** A voter whose node reports a full disk or memory is sent the log for as long as the primary has it, also if it had been offered a checkpoint. Otherwise it fetches one checkpoint at a time, which may draw on the ballast, and may begin up to 96 MiB past the memory budget. The map's file draws on the ballast too.

**The limit.** If another program takes every block the moment that it is freed, it takes the ballast too, and a copy that the log no longer reaches waits for room. If it fills a disk during a burst that is larger than the log's reserve,
that copy can log nothing more. Should another copy then fail, the shard has no majority that can write, and waits for room.

**Tried, and not kept.** Heartbeats carried each node's room, and a primary logged only what a majority had room for ([the patch](../../experiments/log-room-in-heartbeats.patch)). In the simulator, a burst of about 15 segments was followed by the primary's death.
These are the seeds, of 40, in which no copy answered 10 s later:

| the disks | without the patch | with it |
| --- | --- | --- |
| all have room | 0 | 0 |
| all have had only 8 segments free for a second, and the burst fills them | 0 | 0 |
| another program fills all of them as the burst begins, once or for good | 40 | 40 |
| it keeps both secondaries' disks full | 40 | 40 |
| it keeps one secondary's disk full | 40 | 40 |

We had guessed that the primary lacked news of its peers' room. But where the nodes fill their own disks, each copy's own limit suffices. Where another program does, the burst is logged before any node has measured its disk again, so the heartbeats say that there is room.
In the last row, the primary stays within a majority's room all along.

**Test.** `TestACopyOnAFullDiskFetchesACheckpointIntoItsReserve` and `TestAFullNodeIsSentTheLogInPlaceOfACheckpoint` in `internal/proof/sim`; `TestAFullNodeFetchesOnlyWhatReplacesACopy` in `internal/eventloop`. Those of `internal/proof/sim/limits_test.go` show that at the limit no answer is wrong, and that the shard resumes by itself once it has room.

**Cost.** A full node holds one shard twice for a moment, and catches up one shard at a time.
