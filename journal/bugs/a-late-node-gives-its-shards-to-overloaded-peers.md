# A late node gives its shards to overloaded peers

State: fixed

Found by the project's benchmarks, in release 1bcdac62.

**How it shows.** Three overloaded nodes had 192 to 304 handovers in a run, and cores were idle while checks waited.

**Cause.** [A trace](../returns-shard-by-shard.md#storms-of-handovers) showed two. A node that was slower than its peers gave them all its shards, though they were refusing work already. And a node that had lost its shards in one stall
waited 2.5 to 4.5 s for them, as if its clients had to reconnect.

**Fix.** A node that is saturated with writes, or holds ordinary checks back, says for a second that it has no vacancy. A late node then keeps its shards until a peer has room. After a silence of under 0.4 s, a node waits 1 s for its shards.

**Cost.** A node with a bad link keeps its primaries while all its peers are overloaded. A stall of 20 ms or more can still cause elections, and as many handovers.

**Tests.** `TestALateNodeKeepsItsShardsWhileItsPeersAreOverloaded` and `TestANodeLeadsAgainSoonAfterAStall` in `internal/proof/sim`.
