# Removed nodes came back as a second cluster

State: fixed

**Found by** an independent tester. Two nodes of three were off during `lately recover`, as the manual asks, and were then replaced and removed.

**How it showed.** When both started again, they became ready in about half of the tries, acknowledged events that were then lost, and gave stale answers as
`primary`, complete.

**Cause.** By their own old map, the two were a majority. The survivor refused their connections, and they only logged that. They asked one random node for
its map at the start, which could be the other removed one, and then one every 15 s.

**Fix.** While its checkpoints load, a node asks all its peers and its `--join` addresses for their maps. It dials no peer, and accepts none, until the data
plane has the newest. If that map has removed the node, it exits. If the map only shows a recovery, the node's copies end before the recovered membership, so
they can't be elected. A running node that a peer refuses with 403 fetches that peer's map at once.

**Considered and dropped.** Exiting on any 403, which an old release also gets. Requiring the catalog at the start, which would keep shards down with it.

**Test.** `TestRemovedNodesDoNotReturnAsASecondCluster`, on real processes.

**Cost.** A start takes up to 2 s if a peer neither answers nor refuses the connection.

**What remains.** Old nodes that reach no current node can't know that they were removed.
