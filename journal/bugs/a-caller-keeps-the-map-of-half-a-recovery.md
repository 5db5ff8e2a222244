# A caller kept the map of half a recovery

State: fixed

Found by an independent tester.

**How it showed.** Three nodes of five are lost, with every copy of a shard, and an operator recovers the cluster. A gateway that had been idle meanwhile failed every call of that shard for 17 s or more afterwards, in 4 of 4 runs, although the shard served. The fifth release answered at once, in one run.

**Cause.** A recovery gives the nodes up in one map, and names the shard's new holder in another, [2 s later](a-recovery-outruns-its-news.md). A client that fetched the first had no node to ask. Only a refusal made it fetch the map again, so it waited for a routine refresh.

**Fix.** An operation that finds no copy to ask, and whose primary was removed, takes that as its refusal. It then suggests the map as in any other outage. In 3 runs, the first call after the recovery was answered.

**Test.** `TestACallSuggestsTheMapIfAllOfItsShardsNodesWereGivenUp` in `internal/client`.
