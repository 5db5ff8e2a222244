# One hanging read of a data file stops writes

State: fixed

Found by an independent tester.

**How it showed.** On a primary, an erasure needed a page whose read took 30 s. The shard saved nothing meanwhile, nobody took over, and the status blamed the two healthy nodes. On a secondary, a merge hung, the node's memory filled, and its shards refused events.

**Cause.** Only a read that had failed counted as damage, and only the log's fsync as a stall. A node has one goroutine for merges.

**Fix.** A read by a merge or an entry that takes 3 s counts as damage until it ends, so the copy is replaced from a peer. The merge is given up, and other shards' merges go on. Apart from that, a primary whose task takes 3.5 s resigns, whatever the reason.

We first meant to fail such a read outright. But a failed entry stops its copy until it is replaced, so one slow moment of a disk would have stopped a single node for good.

**Test.** `TestAMergeGivesUpOnAReadThatHangs` and `TestAnEntryWaitsForAHangingReadUntilItsMachineIsReplaced` in `internal/store`; `TestAPrimaryThatAppliesNothingIsReplaced` in the simulator.

**Cost.** A disk that stalls for over 3 s may have shards fetched again that were whole. The reads of checks and of the daily verification are not timed in this way: a check has its own deadline, and flags its answer.
