# A caller that reaches both sides stays with nodes that were given up

State: fixed

Found by an independent tester.

**How it showed.** Two nodes of three are only cut off, and an operator recovers the third. A gateway that reached all three went on using the two for up to 3 s. In each of 6 runs, 1 to 8 trusted answers lacked 20 acknowledged events. The events that it saved meanwhile were lost, with a flag.

**Cause.** The two nodes answer as usual, so a client learns of the recovery only when it next calls a survivor. By reading, a client that has no reason to call one waits for a routine refresh of its map to pick one.

**Fix.** Each second, a client fetches the map from every member that its cluster seems to have lost: a dead one, or a preferred primary whose shards others lead. A recovery waits two such rounds between removing the lost nodes and recovering the shards, so those callers have moved before the two sides can differ. [Three ways round that wait](a-recovery-outruns-its-news.md) were closed later. With an archive, the given-up nodes also [stop by themselves](given-up-nodes-acknowledge-after-a-vouch.md).

Asking every member would cost each healthy client a handshake a second. Having clients pass the new map to the given-up nodes would let a reader's token stop a cluster.
A caller that can't reach a survivor is beyond help: to it, the recovered side is a dead minority, and flagging answers beside every dead node would defeat having three copies. It moves within about a second of regaining the route: in one run with no archive, a gateway gave 4 more short answers, all within half a second.

**Tests.** `TestAClientHearsOfARecoveryOnAPrimaryThatItsPeersHaveLost` in `internal/transport`, and `TestACallerThatReachesBothSidesLeavesGivenUpNodes` in `internal/daemon`.

**Cost.** A recovery takes 2 s longer. While a member is down, each client dials it once a second.
