# Judging a node by its work

**Decision.** [One file](../internal/replicaset/work.go) asks whether a node applies entries, commits them, gets the map and takes connections. A primary that applies nothing resigns. A node that fails at one of the other three, while its
peers don't, counts as [slow](slow-nodes.md).

## The problem

Testers found six faults that left heartbeats flowing and shards without writes: a hanging read, round trips of 350 ms, a saturated link, lost large packets, and a node that could open, or take, no connection.
Yet an overload of the whole cluster must move no primary, since each move adds to it.

## Options

All but the chosen ones were only reasoned about.

| question | option | verdict |
| --- | --- | --- |
| What becomes of such a node? | It is unfit, as with a stalled disk | An unfit node never stands. If all were judged so, nobody would lead. |
| | **It is slow** | It still leads what no other can, and the probation that doubles exists already. |
| Who finds that commits are late? | The secondaries, by the age of entries | They see nothing of entries that never arrive. |
| | The next primary, by how the last epoch ended | It can't tell a crash from a failure, and each shard would have to learn it alone. |
| | **The primary, if its other voters say that their own commits and fsyncs are prompt** | They say "late" for 2 s after one wait of 250 ms, and it blames itself only after a second of waits over 500 ms. So nodes that all slow down together cross the first line well before any crosses the second. |
| How does a lagging primary leave? | A longer wait for every handover | A routine handover to a node that has just failed would refuse writes for that long. |
| | It resigns at once | That leaves writes in doubt and flags answers, where a drain would often do. |
| | **It drains for 1.5 s, and resigns if the others are a majority** | |
| An old map | Send the map with heartbeats | That would also bring revocations, but needs a second way of spreading maps, with their tokens, through the data plane. |
| | **Hand over** | |
| A closed port | Every node dials its peers all the time | Handshakes in a healthy fleet, and more evidence against nodes that are merely busy. |
| | **Peers dial only once a relay has failed** | The node passes one peer's doubt on to the others. The word of a peer whose own port is in doubt doesn't count. |

## What was not obvious

The conditions for a good successor all measure the link between the two nodes. So a slow enough primary finds that no follower keeps up. Its followers even report that they are behind, since its heartbeats are too old to make them fresh.
A lagging primary therefore asks only that a follower grants it leases, however late.

A stuck primary must say that it is behind as it resigns. Otherwise the next primary hands the shard straight back, as it did in the simulator.

## Measured

One run each, on three real processes:

| fault | before | after |
| --- | --- | --- |
| A read hangs on the primary | no write for the 25 s watched | 3.7 s |
| A read hangs on a secondary | no write for the 31 s watched | no pause of a second |
| Round trips of 350 ms | 38 to 40 of 40 checks failed | 0 of 40 |
| A link of 10 Mbit/s | writes failed for 17 s of 40 | 1 s |
