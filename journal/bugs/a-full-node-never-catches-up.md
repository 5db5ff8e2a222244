# A node whose memory or disk is full never catches up

State: open

Found by an independent tester.

**How it shows.** A node that was full and behind stayed behind, and all its shards refused events. With a full disk, a node also took no new map. In the simulator, a failover among full disks left a shard unable to answer.

**Cause.** `receivePages` (`internal/node/transfer.go`) refuses a checkpoint at the budget, though it would replace a copy, and the primary sends no entries meanwhile. `Receive` (`internal/store/pages.go`) and the map's file don't draw on the disk's reserve. A primary goes only by its own room.

**Lead for a fix,** untried. Let a fetch that replaces a voter's copy use the reserves, send the log to a follower that is full, and keep uncommitted bytes within a majority's room.

**Test.** `TestKnownACopyOnAFullDiskCatchesUp` in `internal/proof/sim`.
