# One hot shard on saturated links moves healthy primaries

State: open

Found by an independent tester.

**How it shows.** Every node's link carries 4 Mbit/s, and all writes go to one key. Three nodes had 24 elections in 12 s, where the last release had 3. Six nodes had 39 in 25 s, against 11, and ended with 9, 0, 1, 5, 9 and 0 primaries. No write failed. With the load spread over all shards, three nodes had none.

**Cause.** Likely, but not traced: a node with a full link counts as slow and hands over all its shards. The hot one then makes the next node slow. A handover to a lagging copy (`handover.go` and `lag.go` in `internal/replica`) now succeeds where it used to fail.

**Fix.** None was tried yet. Keep a shard where it is once the slowness has followed it to a second node, and don't take that slowness for a fault of the node.

**Workaround.** Give the links room for the hottest shard's writes to all its copies, or limit that key's events at their source.

**Test.** `TestKnownAHotShardMovesHealthyPrimaries` in `internal/proof/sim`. It models the likely cause, by delaying the links of whichever node leads the hot shard. It fills no link, and doesn't compare releases.
