# One hot shard on saturated links moved healthy primaries

State: fixed

Found by an independent tester.

**How it showed.** Every node's link carried 4 Mbit/s, and all writes went to one key. Three nodes had 24 elections in 12 s, where the last release had 3. Six nodes had 39 in 25 s, against 11, and ended with 9, 0, 1, 5, 9 and 0 primaries. No write failed.

**Cause.** A node with a full link counts as slow and hands over all its shards. The hot one then made the next node slow. The last release hid that, since a lagging primary's handover failed.

**Fix.** A node that becomes late within 4 s of taking a slow node's shards blames their load (`internal/replicaset/inheritedload.go`). While it stays late it doesn't count as slow, and doesn't give those shards back.
In one run each, three nodes then had 6 elections, and six nodes had 6 too.

Moving only the hot shard was considered. It would wander for ever, and a node doesn't know which shard's reads fill its link.

**Test.** `TestAHotShardMovesOnlyItsFirstNodesPrimaries` and `TestANodeThatFailsJustAfterATakeoverHandsOverInTheEnd` in the simulator.

**Cost.** A node whose own fault begins in those 4 s keeps its primaries for up to a minute, unless they can't commit or renew their leases, or its process stalls while it has CPU to spare. For the same reason, a shard that stays hot moves one more node's primaries each minute.
