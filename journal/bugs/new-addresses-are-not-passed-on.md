# Shards wait for good after every node gets a new address

State: fixed

Found by an independent tester.

**How it showed.** Nine nodes advertised their IPs, and all restarted with new ones and without disk marks, as pods do. Each reached its three seeds, but 139 of 192 shards waited.

**Cause.** A node learnt a peer's new address only from that peer, or from the catalog. Without marks, an election needs every voter, and so does the catalog's. Two voters that weren't seeds never met.
The earlier test made every node a seed.

**Fix.** The reply to a request for the map lists the addresses that differ from it (`internal/daemon/addresses.go`). Nodes that aren't ready already poll seeds and members each second, so there is no new call, and nothing is added at rest.
The request is unchanged, since earlier nodes refuse an unknown member there.

A node may move twice, or back, before the catalog records it, so the newer of two addresses must win:

| Option | Why, or why not |
| --- | --- |
| The last one to arrive | Two nodes can hand an old address to each other for good. |
| The node's incarnation or start time | Both would need new members in requests and handshakes, and a start time trusts a clock. |
| The time since the node itself gave the address | Chosen. It needs only each node's monotonic clock, and is counted from when the request was sent, so it never shrinks on the way. |

With 9 nodes and 3 seeds, the cluster now serves about 2 s after the restart, and with 24 nodes and 2 seeds after about 4 s (one run each, on three cores).

**Tests.** `TestASeedPassesNewAddressesOn`, which waited in vain for a minute before the fix, and `TestANodesNewestAddressWinsHoweverOftenAnOlderOneIsPassedOn`.
