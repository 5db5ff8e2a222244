# A node without new connections keeps its primaries

State: fixed

Found by an independent tester.

**How it showed.** A node that could open no connection missed a new schema, and its shards refused all events while the status said that they served. A node that could take none was out of reach for every new caller, also through relays.

**Cause.** Heartbeats went on over the old connections, and nothing else judged the node. They carry only the map's version.

**Fix.** A node counts as slow while most peers have had a newer map for 4 s, or while most peers can't dial it. Peers test that only after a relay has failed. The status names each cause. See [the design](../judging-a-node-by-its-work.md).

**Test.** `TestANodeThatCannotGetTheMapHandsOver` and `TestANodeThatTakesNoConnectionsHandsOver` in the simulator.

**Cost.** Two flags in heartbeats. A node that can't dial still misses maps, and so the revocation of a token, until it can. The status says so.
