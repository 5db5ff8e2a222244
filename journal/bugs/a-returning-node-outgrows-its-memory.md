# A returning node outgrows its memory, and then stops all writes

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** The only node of its zone was down while the data grew. When it returned, it took 960 MiB of a budget of 600, and every shard then refused every event.

**Cause.** Shards ignore a silent voter's memory. A returning voter applied whatever it had missed, and an urgent fetch had no bound at all. Its full memory then counted for all its shards.

**Fix.** A node that passes its budget by 16 MiB [sets its copies aside](../outgrown-nodes.md), and shards whose other voters are a majority go on without it. Every fetch of a shard ends before it has taken half of the working memory.
In the same run the node now stopped at 640 MiB, and a known card was still saved at the end.

**Test.** In `internal/proof/sim`: `TestAReturningNodeStopsAtItsBudgetAndStopsNoWrites`, `TestAnOutgrownNodeStillMakesAMajorityForReads`, `TestAnOutgrownNodeRejoinsOnceTheDataHasExpired` and
`TestNodesThatAreAllOutgrownStillAnswer`. In `internal/eventloop`: `TestNoFetchTakesMoreThanAPartOfTheWorkingMemory`.

**Cost.** Those shards have two working copies until an operator acts or data expires. If one of the two fails, and the outgrown node has no room for a checkpoint that it then needs, the shard waits.
A node that has begun on its reserve fetches one checkpoint at a time.
