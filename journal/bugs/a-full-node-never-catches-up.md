# A node whose memory or disk is full never catches up

State: partly fixed

Found by an independent tester.

**How it shows.** A node that was full and behind stayed behind, and all its shards refused events. With a full disk, a node also took no new map. In the simulator, a failover among full disks left a shard unable to answer.

**Cause.** `receivePages` (`internal/node/transfer.go`) refuses a checkpoint at the budget, though it would replace a copy, and the primary sends no entries meanwhile. `Receive` (`internal/store/pages.go`) and the map's file don't draw on the disk's reserve. A primary goes only by its own room.

**Fix.** A voter whose node reports a full disk or memory is sent the log for as long as the primary has it, also if it had been offered a checkpoint. Otherwise it fetches one checkpoint at a time, which may draw on the ballast, and may begin up to 96 MiB past the memory budget. The map's file draws on the ballast too.

**Still open.** If another program takes every block the moment that it is freed, it takes the ballast too, and a copy that the log no longer reaches waits for room. A primary also still goes by its own room, so a failover among disks that filled during a large burst may wait. The lead for that is to carry each node's room in heartbeats, and keep uncommitted bytes within a majority's.

**Test.** `TestACopyOnAFullDiskFetchesACheckpointIntoItsReserve` and `TestAFullNodeIsSentTheLogInPlaceOfACheckpoint` in `internal/proof/sim`; `TestAFullNodeFetchesOnlyWhatReplacesACopy` in `internal/node`. `TestKnownACopyOnADiskThatIsKeptFullCatchesUp` and `TestKnownAFailoverAfterABurstOnFullDisksLeavesChecksAnswered` show the open parts.

**Cost.** A full node holds one shard twice for a moment, and catches up one shard at a time.
