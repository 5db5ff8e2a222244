# Seven targets for capacity, and what stands in their way

**None of these targets has been shown to be met.** This page gives each one's best figure, its roofline, and the designs that were built or weighed. [The manual](../docs/performance.md) has the release's own figures, where those were taken.
*Xeon* is an Intel Xeon (family 6, model 207) that other work shared.

## Three nodes hold six times Valkey's checks

**Figure.** Valkey holds [7,410 checks a second](small-clusters-at-their-capacity.md#capacity) on six cores of a Zen 3, so the target is about 44,500 there. This version [held 34,000](packets-of-a-check.md#three-nodes-at-34000-checks-a-second) for 20 s
in one quiet run, which is 4.6 times, at 172 µs a check. But three searches of the release [found 26,900](the-last-figures.md#capacity), which is 3.7 times. The Xeon held 46,000 for 30 s with five events of history, but Valkey wasn't run beside it.

**Roofline.** The target leaves a check 135 µs of a Zen 3 if no core ever idles, and ten times Valkey leaves 81. On the Xeon, packets, applying and the log [need 32 µs](cheap-shards.md#where-a-check-goes), and a full node takes 114.
The pure parts alone take 81, and [no line has 2% of that](the-hot-path.md#what-stands-in-the-way).

| design | result |
| --- | --- |
| [Less repeated work](the-hot-path.md#what-each-change-gains), and [three local changes](the-last-microseconds.md#what-each-change-gains) | Built. A tenth of the pure parts, and 2% of a node. |
| [One front loop, with helpers that apply](a-core-for-each-loop.md#one-front-loop) | Built, and lost. 15 to 19% less CPU, and a longer tail. |
| [No passed answers while a node lags](the-last-microseconds.md#no-passing-while-a-node-lags) | Built, and left out. 4 to 5%, within one zone. |
| [One run of batches for each pair of nodes, or applying on admission](the-hot-path.md#what-stands-in-the-way) | Only bounded, by leaving the work out: at most 15 and 12 µs. |

## 768 shards cost 1.1 times what 24 do

**Figure.** Without sockets they cost [1.63 times](the-hot-path.md#what-stands-in-the-way) as much. Real nodes at a fixed load [understate that](cheap-shards.md#measuring). Their capacities at the two counts were never compared.

**Roofline.** An entry costs its three nodes 21 µs, and a check has 1.8 of them with 768 shards. The target allows about 3 µs. The cost is [the cache misses of eleven visits](cheap-shards.md#what-stands-in-the-way) to each shard's copies.

| design | result |
| --- | --- |
| [Steady copies skip their review, and secondaries apply every 48 ms](cheap-shards.md#what-each-change-gains) | Built. A third off what shards cost. |
| [One log for all shards with the same three nodes](cheap-shards.md#what-stands-in-the-way) | Only sized: 1.2 times. Fewer acknowledgements and longer rounds would gain less. |
| [Start with few shards, and double them](doubling.md) | Built. It avoids the cost, and doesn't lower it. |

## The whole rate on twelve cores

The target is 60,000 checks a second from 960 clients with TLS, on at most six nodes, within 8 ms for 14 minutes, with 6 million accounts. It was set from a run of 30 s on 18 cores, which had a p99 of 5.5 ms.

**Figure. That run of 14 minutes was never made.** We ran two thirds of it for a moment: 40,000 checks a second from 960 clients with TLS, on four nodes of two Xeon cores, with two events of history. Each row is one run, and nothing failed.

| accounts | seconds | p99, ms | acknowledgements' p99 | busy cores, of 8 | µs a check | packets sent |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 20 | 4.7 | 41 | 7.3 | 183 | 7.3 |
| 4,000,000 | 30 | **9.2** | 48 | 7.5 | 188 | 7.1 |

**Roofline.** Twelve cores leave a check 200 µs, so those nodes were 91 and 94% busy. Six nodes send [more packets](packets-of-a-check.md#the-count) than four. On a Zen 3 they took [290 µs](packets-of-a-check.md#at-the-real-size) in the bad day's sale,
with its costlier network. The floor is that of the first target, with six nodes' 4.7 packets. By calculation, ten minutes of IDs also take 32 GB.

The first target's designs apply. These are for six nodes:

| design | result |
| --- | --- |
| [A `Confirm` waits for the next `Forward`, and a busy shard's answers are sent once](packets-of-a-check.md#what-each-change-gains) | Built. About 1.1 fewer packets a check. |
| [A least time between polls](packets-of-a-check.md#what-didnt-lower-the-cost) | Built, and lost. 12 to 24% less CPU at a moderate load, for up to 3 ms at p99. |
| [A client sends its whole check to one node](packets-of-a-check.md#what-didnt-lower-the-cost) | Only sized: 1.5 packets, or 3%. |

## A slice of the fleet holds twice its load

A *slice* is 24 nodes of one core with all 960 clients and 32 consumers. Twice its load is 30,000 checks a second, which are to stay within 8 ms for three minutes.

**Figure.** a680ff8b had a p99 of 2.7 ms at the usual load, for 60 s on a Zen 3. At twice the load, short runs gave 2.6 to 40 ms, by processor. **No run of three minutes was made.**

**Roofline.** A throwaway program that only sends a check's eight packets took 110 µs of a Zen 3 with paced polls, and 195 without, at both ends together. With answering, applying, sealing and rounds, we estimate 320 to 400 µs, or 10 to 12 cores at this load.
The slice's nodes have 800 µs for each check, and a680ff8b's took about 510 at the usual load. The callers' eight cores have only 267, where they took about 310. So the callers probably run out first, which no profile has confirmed.

| design | result |
| --- | --- |
| A check's deposit rides with its request to another primary | A throwaway prototype: 4.5 ms in place of 40. It was unsafe without five more rules. |
| [The tail](the-tail.md), which needs no packet from the client | Built in its place. The nodes send those packets, and a fleet's pairs are [too quiet to share them](packets-of-a-check.md#the-count). |
| [Cheaper callers](cheap-callers.md) | Built earlier. Their profile is flat. |

## All 96 nodes on one machine

The target is 8 ms at 40,000 checks a second. At 60,000 the fleet is to shed what it can't answer, and recover in 5 s.

**Figure.** Before deposits and the tail, a Zen 3 [held 40,000](fleet-on-one-machine.md#the-figures) for three minutes in three runs of four. a680ff8b had 5 to 11 ms at 30,000, and collapsed at 60,000.
**Shedding at 60,000 was never run on this version.** Only [15 nodes](failed-work.md) and [three](the-last-microseconds.md#a-robbed-machine-recovers) were overloaded, and took 7 and 5 s to recover from the worst stalls.

**Roofline.** The estimate of 320 µs a check is 13 cores at 40,000, and 19 at 60,000. The p99 passes 8 ms once [about 23 of the 32 are busy](fleet-on-one-machine.md#what-sets-the-tail).
a680ff8b took 10 cores and 400 µs a check, and so 26 at 40,000. The fixed part is [rounds](fixed-costs.md#what-is-left) and consumers' packets.

| design | result |
| --- | --- |
| [Paced nodes with short turns](sharing-cores.md), and [four peers for each](fixed-costs.md#four-peers) | Built earlier, and in those figures. |
| [Failed work that costs no more than answered work](failed-work.md) | Built. A late check takes under 6 packets, where it took 10. |
| Rounds of 48 ms, and gathering for 80 | A throwaway prototype saved 3.2 cores. Acknowledgements then took 160 ms, which breaks their bound. |
| Secondaries that apply every 250 ms | A throwaway prototype saved between nothing and 1.5 cores. |

## Imports are twice as fast as a680ff8b's

**Figure.** They are [0.95 to 1.14 times as fast](import-speed.md#twice-as-fast-missed), over five kinds of file and machine.

**Roofline.** By calculation, the engine alone could apply 2 million events a second on three nodes of two Xeon cores. Reading takes 2.5 to 3.5 µs a row, so four cores read about 1.3 million. Taking turns, the two allow about 0.8 million.
Imports reach 0.3 to 0.4 million, so twice that is about the roofline of this design. Applying takes 0.65 to 1 µs an update, where the engine alone needs 0.43, and both halves have flat profiles.

| design | result |
| --- | --- |
| [Cheaper steps:](import-speed.md#twice-as-fast-missed) a radix sort, reused buffers, and one parse of each chunk | Built. It barely shows in the whole. |
| [Shards keep chunks unapplied until a last command](import-speed.md#twice-as-fast-missed) | Only weighed. It would overlap the transfer, and applying is the cost. |
| [Send while reading](import-speed.md#twice-as-fast-missed) | Only weighed. At most twice as fast, but a bad row would no longer leave the cluster unchanged. |

## A wide answer takes under 2 ms in Python and Java, and under 1 ms unread

**Figure.** On the Xeon, [a check with 1,000 wide items](long-lists.md#what-we-tried) takes Python 2.2 ms unread and 5.8 as items. Java takes 1.7 and 2.6.

**Roofline.** [The Go client alone takes 1.0 ms](long-lists.md#what-stands-in-the-way) there, so no gateway can meet the target for an unread list. Making the promised objects takes Python 3.3 ms, and Java 0.9.

| design | result |
| --- | --- |
| [Columns of JSON after the reply](long-lists.md#what-we-tried) | Built, and lost: 3.2 and 2.7 ms unread. |
| [Binary columns, decoded when they are read](long-lists.md#what-we-tried) | Built. Those are the figures above. |
| [Columns as buffers, or items as views](long-lists.md#what-stands-in-the-way) | Only weighed. Programs would have to be rewritten for either. |
