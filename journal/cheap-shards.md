# Cheap shards, and the rest of a check's cost

**Decision.** A step reviews a copy's roles, tail and view only when more than its log has moved. A secondary applies a shard's small entries together, every 48 ms. The default stays at 192 shards.

These take a third off what shards cost. **Both aims are missed.** Without sockets, 768 shards cost 1.6 times what 24 do, where the aim for a whole node was 1.1. And a check costs a node no less than it did, since
[passed answers](passed-answers.md) have used the saving.

## The problem

Each shard that has an update gets an entry in each round, which is 55 to 83 times a second. At 24,000 checks a second, an entry has 260 updates with 24 shards, 35 with 192, and 9 with 768.
On throwaway prototypes, 24 shards in place of 192 had saved 11 to 18% of the nodes' CPU with one core each, and 7% with two.

A profile of three nodes with 768 shards had 28 of a check's 228 µs in the flush at the end of a step. An entry brings its three copies there eleven times: to propose or append it, for each fsync and
acknowledgement, and once it is applied. Each time the host worked out the copy's whole view, its room, its holders and its majorities, and found them unchanged.

## Measuring

**A real node's CPU at a fixed load hides most of a gain.** A node with time to spare takes shorter turns, and spends what it has saved on more packets. With 768 shards it seemed to cost only 1.15 times what it did with 24,
because it was saturated, sent a third fewer packets, and had a p99 ten times as long.

So [a program](../experiments/rounds-without-sockets.patch) runs the pure parts of three nodes on one core, with a clock of its own, turns of 400 µs and no sockets. Batching is then the same in every build.
Two builds ran side by side, and equal ones agree to 1%. The machine was an Intel Xeon (family 6, model 207), shared with other work, which moved the figures by up to 15% from one pair to the next.

## What each change gains

µs a check, with 768 shards. Each row is its own comparison.

| change | before | after |
| --- | --- | --- |
| A steady copy isn't reviewed. A majority of three needs no sort, and a primary skips a follower that only owes an acknowledgement. | 166 | 147 |
| Secondaries apply every 48 ms, not 10. The engine's hot fields share its prefetched lines again, a small entry isn't split between two groups, and tails and proposals are prefetched. These were timed together. | 142 | 133 |
| Not taken: prefetching for each `Confirm` too. | 133 | 133 |
| Not taken: Go's heap in huge pages. See below. | 147 | 124 |

Fast ticks, which come every 10 ms during an election or a handover, also leave the other shards steady. A test counts that, and it wasn't timed.

All together, as means of two pairs:

| shards | entries a check | before | after | of which the host's steps | applying | answering | admitting batches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | 0.06 | 83 | 80 | 12 | 34 | 32 | 2 |
| 192 | 0.45 | 102 | 94 | 23 | 36 | 32 | 3 |
| 768 | 1.79 | 154 | 127 | 47 | 40 | 34 | 7 |

**What keeps a steady copy safe.** The host still works out the protocol's own part of the view after every message, and any change but a later lease or freshness ends the steady state. So a rule that is added to the protocol needs nothing
here. Only the host's part, such as room and rosters, waits for the next heartbeat, unless its cause touches the copy. The first version missed one such cause, a peer's full memory, and a scripted test caught that.

**The price of 48 ms** is that a secondary which is elected has up to 4 KiB of each shard left to apply, or about 60 µs of work. With the period flipped between 10 and 48 ms within one run at 20,000 checks a second, 189 and 183 of 1,000 checks took over 2 ms.

## What stands in the way

An entry still costs its three nodes about 27 µs, of which 20 are the host's steps. No line of those has more than 2 of a check's µs. They are first touches of a shard's state, which lies in dozens of small objects, and has left the cache by its next step.
The same misses slow the tails, the answers and applying, which have no protocol to save.

| design, not built | what it would leave of the 47 µs between 768 shards and 24, by the profile | why not |
| --- | --- | --- |
| One log and one protocol step for all shards with the same three nodes, split up again at each election or move | about 25, which is 1.2 times with the sockets | Appending, acknowledging and committing would each be written twice. It would gain 4% at the default. |
| No `Stored` message on a secondary, and a primary's second acknowledgement put off until its next round | about 43 | Elections and tail exchanges would have to catch up first. |
| Rounds of 24 ms in place of 18, when they have many entries | about 37 | Acknowledgements have a p99 of 40 ms, and 50 are promised. |

So no design of the round reaches 1.1. What would is to start with few shards, and split them as the cluster grows.

**The default stays at 192.** That costs 14 µs a check more than 24, or about 7% of a node's CPU at 24,000 a second. By the table, 384 would cost 11 µs more again, and they help only past about 50 nodes, where `init` already takes four for each.

## Where a check goes

µs a check, by `perf`, on three nodes of two cores with 192 shards, at 24,000 checks a second without TLS. Each column is one run on quiet cores of that Xeon. The later build also passes answers through a secondary.
The floors are from throwaway prototypes: a packet each way at 1.8 µs, and the engine alone at 431 ns an update.

| | 0f202fb8 | d74dcdb6 | floor |
| --- | --- | --- | --- |
| the kernel's sending and receiving, with 5.4 and 6.0 packets sent | 35 | 33 | 11 |
| sealing and framing | 14 | 20 | |
| polling, sleeping and Go's scheduler | 8 | 8 | |
| answering four queries | 32 | 34 | |
| forwarding, holding and confirming their tails | 28 | 32 | |
| admitting and acknowledging | 14 | 15 | |
| rounds, ticks, and what each step costs by itself | 18 | 17 | |
| applying 46 updates | 39 | 38 | 20 |
| writing the log | 4 | 4 | 1 |
| the rest | 10 | 8 | |
| **all** | **201** | **210** | |
| the checks' p99 and p99.9, ms | 6.1, 14 | 4.6, 8.5 | |

The flush fell from 7.6 µs to 3.5, and the same row has gained the probes between nodes. Outside the kernel, only copying, prefetching and reading the clock have over 2 µs.
Six times Valkey needs about 95 µs at saturation, which is what the pure parts take without a single packet.

**Capacity hasn't risen, and a check costs more than in a680ff8b,** which sends 3.0 packets for a check where this build sends 5.2. The cells are the nodes' cores and the checks' p99 in ms, from `--scenario capacity --rates` on the same six cores, without PGO.
Each build has one run, of 5 s a step. The host stole 3.9, 2.4 and 0.4 of the machine's 32 cores, so the p99s can't rank them. A second run of a680ff8b's first two steps gave the same cores.

| checks a second | a680ff8b | 0f202fb8 | 832391d6 |
| --- | --- | --- | --- |
| 16,000 | 3.45, 2.9 | 4.31, 5.8 | 4.46, 3.0 |
| 20,000 | 4.01, 5.4 | 4.75, 4.0 | 4.73, 5.3 |
| 24,000 | 4.66, 8.5 | 5.15, 8.5 | 5.28, 13.8 |
| 28,000 | 4.73, 14.1 | 5.45, 7.3 | 5.50, 7.9 |
| 32,000 | 5.11, 15.4 | 5.71, 10.8 | 5.80, 25.1 |

Each update of an import no longer pays for a hash and a search to be counted, since the newest rules know the import's own chunks. Long lists in Java's and Python's answers are still decoded at once.

## Three nodes near their capacity

**At 24,000 checks a second, three nodes on six cores no longer hold 8 ms.** These runs were on a quiet Zen 3, in turn, two commits at a time. No judged answer was wrong.

    lately bench --callers service --nodes 3 --checks-per-s 24000 --duration 30s --history 20 --server-cpus 0-5 --count-system-calls=false

| each cell has three runs | `a680ff8b` | `738a7182` | `cbec6b65` | `ea0d6b4d` |
| --- | --- | --- | --- | --- |
| a check's p50, ms | 1.0; void; 0.8 | 2.4; 3.0; 2.0 | 5.0; 4.7; 2.9 | 4.7; 2.2; 3.0 |
| its p99 | 10.5; void; 4.0 | 13; 24; 26 | 96; 176; 13 | over 1% failed; 11; 19 |
| an acknowledgement's p99 | 54; void; 40 | 50; 426; 950 | 639; 541; 48 | 3,342; 45; 98 |
| nodes' µs a check | 215; void; 203 | 224; 219; 213 | 233; 215; 226 | 224; 221; 229 |
| nodes' packets a check | 3.05 | 4.8 to 5.0 | | |

The host stole 11 cores in the void run, and at most 0.13 in the others. The last two columns are from another machine. [The plain tail](the-tail.md#what-it-costs) had a p99 of 6.4 to 7.6 ms at this rate, with more history.
The loss was there by `cbec6b65`, which has passed answers, datagrams everywhere, quick elections, late applying and yielding bulk work. Which of them causes it wasn't traced. The CPU differs by only a twentieth, so that alone doesn't explain it. [A later pass](packets-of-a-check.md#at-the-real-size) has newer figures.

## Huge pages

**An import now keeps them.** A loop took the importer's inspections for checks, and so grew the pool in small pages: of a node's 306 MB, 2 to 22 were huge. Only a read with the right to read now counts. Throwaway prototypes had gained 3.5% from that on a large node.

**Moving the rest lost again,** though [a later design](the-hot-path.md#huge-pages-for-gos-heap) won. [The patch](../experiments/collapsing-small-pages.patch) finds nearly full blocks of small pages with `PAGEMAP_SCAN`, in Go's heap and in the pool, and collapses one at a time while a core is free.
Without sockets that saved 16% with 768 shards, where three nodes' heaps share one core's TLB. Real nodes with 192 shards, on a Zen 3 at 22,000 checks a second, took 242, 241 and 238 µs beside 244, 245 and 240.
A collapse holds a core for a millisecond or more, and the threads that use the block for 0.7 ms. While they went on, they were behind about a third of the [gaps](long-turns.md) of over 1.8 ms.
