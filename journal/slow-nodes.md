# Slow nodes

**Decision.** Nodes compare the round trips of their heartbeats to their peers. A node that most of its peers find much slower than the rest hands its
primaries over, and takes them back after a probation that doubles with each relapse. The numbers are in [package host](../internal/replicaset/slow.go).

## The problem

A node that is slow but alive keeps its leases, so no failover helps its shards. [Hedging](hedged-reads.md) went round it for most reads, but cost two
more requests for each, and did nothing for writes or for checks that save after.

## Telling who is slow

A round trip can't tell which of its two ends is slow, and a fixed limit would condemn every node of a busy cluster. So each node compares its peers with one
another, and tells one that stands out. A node counts as slow only if most of its peers, and at least two, say so. One bad link then moves nothing, and neither
does a cluster that is slow everywhere. A slow node still votes, and still leads a shard that no other node can.

The first version wanted five late heartbeats in a row. When a whole cluster becomes busy, such a run is likely while the long averages have yet to rise:

| Late heartbeats in a row | Simulated onsets of heavy jitter that moved primaries |
| --- | --- |
| 5 | 23 of 4,000 |
| **7** | 1 of 4,000 |

That rate still failed a test of 200 onsets after one change in twenty. So a peer now stands out only if its shortest round trip is also longer than
the others' longest. That took 12,000 onsets from 5 false alarms to 1.

In the simulator, a node whose messages are 8 ms late leads nothing after a second. Nothing moves during an upgrade, since a node of the first release would
hand the shards straight back.

## The clients had to learn faster

At first the p99 stayed high for many seconds after such a handover, because each client paid the slow node's round trip once for each of its shards. Now a
client that is redirected from one shard asks that node who leads the others.

A node that joins or returns had the opposite trouble. All clients dialed it when it got its first primary, and checks waited 300 ms behind their handshakes.
Clients now dial it beforehand, each at another moment of the second.

## A core that another program takes

With a spinner on one node's core, 36% of checks with a timeout of 10 ms failed, and hardly a shard moved. The kernel gives the two programs turns of a few milliseconds, so the shortest of seven round trips stays short.

| signal | verdict |
| --- | --- |
| The node's reads wait, and its peers' don't | By reasoning, that is also true of the first node of a cluster that fills up. Its shards would then sink the others. |
| The time for which its threads wait for a core | Measured: 85 to 90% of a core beside the spinner, but 25 to 43% without, since a node's own threads wait for one another. |
| **`/proc/stat` for its own CPUs, less its own time** | It names the cause. A quota leaves idle time, and nodes that share a machine all see others, so neither moves a shard. It also goes on showing the spinner after the reads have left. |

Round trips are now [confirmed by pings](bugs/healthy-nodes-are-taken-for-slow.md), which nodes of version 4 don't answer. So no node counts as slow by its round trips until an upgrade has ended.

Three runs of `stolen-core` in turn, at 9,000 checks a second on a busy machine, failed these shares after the first second: 8, 8 and 15% with nodes of 0da54a9e, which handed over 6 to 8 of 64 shards, and 17, 0.6 and 3.2% now, with all 64. In the first of those, the load itself was 41 ms late.
