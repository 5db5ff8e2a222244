# What separate machines showed

**Decision.** On separate machines the cost is packets and not work, so writes wait to share them. Two nodes use one
connection in both directions, a secondary fsyncs a small round in its own next one, and small batches and their replies
travel with reads. The rules that this page calls rhythm, riding and slack have been replaced by one deadline for each write,
in [the flow package](flow.md).

## The problem

On one machine, three nodes answered 30,000 checks a second with a p99 under 4 ms. The first cluster of 21 separate machines,
at 625 checks a second for each node, had a *median* of 11.8 ms and a p99 of 32, against an idle round trip of 3.1 and 6.7.

`top` on a node showed Lately at half a core, the network's user-space tunnels at two thirds of one, and 18% stolen by the host.
A packet cost about as much as a whole check does at capacity. So the thing to cut was packets.

## What we had wrong

The gathering interval was 250 µs for each write in the last round. On three nodes a round has hundreds of writes, so it always
reached its 12 ms limit, and we thought that it worked. But in a fleet a node leads four shards, and gets about 2,400 writes a
second. A round of *n* writes then buys a pause that gathers 0.6 *n*, and the interval collapses to nothing. Every client frame
became a round, with a frame to each peer, an acknowledgement from each, and an fsync on all of them.

Acknowledgements had a second problem. A node's four shards have different peers, so they commit at different moments, and each
moment cost every client a packet.

## The change

One millisecond for each write beyond the second, so that a thousand writes a second reach the limit. And when a busy node's round
has few entries, its replies wait 6 ms for each other. We made both changes at once, so we can't say which gave more. 21 machines,
one run each, of 20 and 15 s:

| | check p50 | check p99 | acknowledgement p99 | node CPU for a check | floor p99 |
| --- | --- | --- | --- | --- | --- |
| before | 11.8 ms | 31.7 ms | 102 ms | 787 µs | 6.7 ms |
| after | 4.0 ms | 19.5 ms | 53 ms | 786 µs | 6.4 ms |

Acknowledgements got *faster* by waiting. The node's own CPU didn't move, which fits a queue outside it.

## 87 machines: 53 ms

With that, 87 machines took the whole load at a p99 of 53 ms, on 11 load machines. The machines were 98% busy, and the nodes used a
quarter of that. The rest of this page is about the way down from there. Unless stated, each figure is one run of 12 or 15 s with TLS on, at
625 checks a second for each node. Runs of equal code differed by a third in p99, so only large steps in it mean anything. Packets and
CPU repeat within a few percent.

## What makes the tail

We took the tail for a queue in the tunnel. It looks much more like a quota. A two-core machine that is 1.05 cores busy inside is 90% busy
measured from outside, where the host's work for it counts. Past about 1.15, stolen time and retransmissions appear, and the p99 jumps. As a
test we kept every core spinning at idle priority, which should have made wake-ups cheaper: the p99 went from 6.5 ms to 46.

So nothing may come near that knee, **the load machines included**. We lost some time to them. With five of them, at 99% from outside,
18 nodes had a p99 of 17 to 35 ms whatever we changed. The same code on 12 nodes with 11 load machines had 6.5.

The bound is a run with reads only: 4,900 packets a second for a node, 0.52 of a core in its machine, and a p99 of 5.4 ms.
A packet costs about 75 µs outside the node, and a read about 55 µs inside it.

## What we changed

Every node had 24 clients. These rows are from 18 nodes with overloaded load machines, so their p99s say little, and they count all
of a machine's TCP segments, the tunnel's too.

| | segments a second | machine's cores busy | check p99 | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| before | 43,100 | 1.27 | 35 ms | 88 ms |
| two-way links, rhythm, riding, raw calls | 36,600 | 1.19 | 32 ms | 104 ms |
| that, without riding | 40,200 | 1.22 | 35 ms | 106 ms |
| that, without rhythm | 32,600 | 1.19 | 25 ms | 78 ms |
| that, without raw calls | 30,500 | 1.04 | 23 ms | 78 ms |

That couldn't tell the changes apart, and the last two rows even look better without them. These are from 12 nodes, with load machines
that had room, and count the node's own packets:

| | packets a second | machine's cores busy | node's | check p99 | acknowledgement p99 |
| --- | --- | --- | --- | --- | --- |
| the four changes | 9,600 | 0.96 | 0.34 | 6.5 ms | 54 ms |
| and deadlines for replies, shorter flushes | 8,800 | 0.94 | 0.34 | 6.0 ms | 46 ms |
| that, with 20 ms rounds instead of rhythm | 8,600 | 1.08 | 0.42 | 10.8 ms | 49 ms |
| that, without the two spare threads | 8,900 | 0.92 | 0.32 | 6.1 ms | 46 ms |
| the four changes, with all waits 2 to 3 times as long | 6,400 | 0.73 | 0.25 | 5.4 ms | 104 ms |
| reads only | 4,900 | 0.52 | 0.12 | 5.4 ms | |

- **Two-way links.** Both ends of a pair send on one connection. A pair now trades about 100 packets a second each way, and only 13 more
  that are TCP's bare acknowledgements.
- **Rhythm** (`node/rhythm.go`). A secondary leaves a small round's entries unsynced until its own next round, whose frames then carry its
  acknowledgements. That is by count one fsync a round instead of nine. Simply making rounds longer saves as many packets at the same latency,
  and we expected it to do as well; it cost a quarter more CPU. A dead secondary costs a write the luck of having two chances at an
  early round, but never more than a round.
- **Riding** (`pipe.go`). A client sends a node a read about every 10 ms, so a tiny batch waits that long for one, and the reply waits likewise.
- **Deadlines.** A call is as slow as the slowest of its updates, and one of 8 events has 18. So its wait is near the *sum of the limits*
  on the way, not of the averages. A fixed 6 ms linger after the commit became a deadline of 27 ms from the write's arrival, and
  riding batches are flushed every 3 ms, so that more of their time goes to waiting for a read.
- **Raw calls** (`internal/wire/socket`). An ordinary system call wakes Go's monitor thread, which then sleeps 20 µs at a time. It was a
  quarter of a load process's profile, through its timer's calls. For the sockets we have no run that shows the gain alone.
- **Crowded links.** The hottest merchant is in one check of 15. A link with more than four reads in flight now flushes three times in a round
  trip. At 84 nodes that saved the busiest client 7% of its packets, and nothing that showed in the p99.

These didn't help:

| | result |
| --- | --- |
| `GOMAXPROCS=1` on the nodes | 14% less CPU in the node, and a p99 of 26 ms instead of 18 |
| sending waiting replies whenever a write arrives alone | 9,300 packets instead of 9,100 |
| getting rid of the 1,300 bare acknowledgements a second between a node and its clients | not tried: as we recall Linux's rule, it sends one for any two small segments in a row, whatever `TCP_QUICKACK` says |
| heartbeats that ride on entries; another number of shards | only reasoned about: heartbeats are 4% of the packets, and fewer than four shards a node can't be balanced |

## From 12 nodes to 96

At 12 nodes the busiest machine was just under the knee. Among 96 some are over it: for the same work they ranged from 0.55 to 1.3 cores,
a merchant can add half to a node's reads, and a check meets four of them. Runs of 80 to 170 s:

| | packets a second | machine's cores busy: median, most | check p99 | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| 84 nodes, 22 clients | 9,100 | 0.94, 1.20 | 15 ms | 53 ms |
| 96 nodes, 32 clients (two on one machine), a read weighing four updates in the balancer | 10,800 | 1.11, 1.41 | 30 ms | 98 ms |
| 96 nodes, 24 clients, primaries by speed | 9,700 | 1.03, 1.36 | 20 ms | 78 ms |
| that, with slack | 6,600 | 0.82, 1.06 | 12.5 ms | 104 ms |

**Primaries by speed** ([the patch](../experiments/primaries-by-speed.patch)) had the planner compare the nodes' CPU, and give slow machines fewer
primaries. By the end of a run the slowest machine led three shards and fast ones five, but the p99 was the same at the end as at the start, with slack and without. Four primaries
a node are too coarse, the median machine was itself near the knee, and each handover shows in the writes. We left it out.

**Slack** (`strain.go`) is the trade that we did make. While more than one of a client's reads in 300 is 5 ms slower than its best, its riding
writes wait longer, up to 2.5 times, and ask their nodes to do the same. Fixed long waits would miss the 50 ms for acknowledgements everywhere. We meant this
to miss it only where checks are already out of bounds, and it is more eager than that: on 96 machines it was fully on at a third of the load, where
checks had 6.8 ms. So we tried 7 ms for "slow", and stepping down in any second that isn't strained. Runs of 20 s, with 32 clients:

| checks a second | as it is: check p99; acknowledgement p50, p99 | less eager |
| --- | --- | --- |
| 20,000 | 6.8 ms; 80, 106 ms | 7.8 ms; 44, 98 ms |
| 40,000 | 7.6 ms; 82, 104 ms | 14 ms; 59, 102 ms |
| 60,000 | 11.8 ms; 88, 106 ms | 16 ms; 70, 104 ms |

Some client is always strained, so the acknowledgements' p99 didn't come back, and checks got worse. We kept the eager rule. Thick batches never
ride, so by design it doesn't touch the capacity of three nodes.

With slack, more clients cost the nodes little and spare the load machines: 32 gave 10.8 ms where 24 gave 13.6.

What remains is largely in the load machines. In the last row, the twelve quietest had a p99 of 6.9 to 8.2 ms, and the five worst
15 to 23. In every run the worst included those with the most stolen time, and which those were changed from run to run. With reads only, 84 nodes and 22 clients had 11.8 ms, and 96 and 31 had 9.5, so more
savings on the writes are unlikely to reach 8 ms here. The last section has the final figures.

On one busy machine, three nodes on two cores at 8,000 checks a second took 241 and 239 µs a check before these changes, 212 and 190 with the first
four and unrelated work on the engine, and 219 and 191 with deadlines and crowded links too.

## A thousand nodes on one machine first

`scripts/many-nodes` on 32 busy cores created the cluster in 44 s, and the nodes idled at a median of 1.65% of a core. That is half the
machine, so under load it said nothing about latency (p99 1.7 s, and 420 checks failed). It did show that overload alone doesn't cause
elections there: killing ten nodes with four primaries each gave 41.

## What the first release reached

96 two-core machines took the full load from 32 `bulk` clients for 15 minutes, with 50 events of history: a check p99 of 10.8 ms, acknowledgements of 104 ms, 6,800 packets a second for a node,
and no failure. With no writes at all they gave 9.5 ms. At twice the load the p99 was 242 ms.

| at that load | result |
| --- | --- |
| a machine loses power, is cut off, or is destroyed, beside the hot card | nothing failed; worst seconds of 18 to 32 ms, and one of 270 |
| a zone of 32 machines is cut off for 12 s | nothing failed; a worst second of 688 ms |
| power is cut on all, and the disk marks are lost | every shard served after 24 s, and had all its copies after 27 |

Growing from 3 machines to 96 and back had worst seconds of 29 to 139 ms. 1,000 nodes on 104 machines took 11 s from `init` until every shard took writes. An idle one used 1.3% of a core and 18 sockets, and
47 bytes a second of catalog traffic, about what one of 96 did. With ten of them killed at 1,000 checks a second, the longest write waited 0.63 s.
