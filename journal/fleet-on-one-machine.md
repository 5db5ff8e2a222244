# The whole fleet on one machine

`lately bench --fleet` runs 96 nodes, 960 clients and 32 consumers on 32 cores, with TLS. The aim is 60,000 checks a second within 8 ms, for three minutes, at 330 µs of the whole machine for a check.
**That aim is missed.** A Zen 5 carries 60,000 for three minutes at 344 µs, with nothing failed and a p99 of 16 ms. A Zen 3 carries 60,000 with a p99 of 11 ms at best, at 430 µs. For three minutes it held 40,000 in three runs of four, and 45,000 in one of two. Release `0da54a9e` missed 8 ms at 15,000 on a faster Zen 5, and collapsed at about 25,000.

Every quiet machine that we got was a virtual AMD Zen 3 (family 25). A throwaway prototype had held 30,000 on that kind and 50,000 on a Zen 5, in runs of 20 s, with no TLS, 96 shards and 14 consumers.
The host's speed moved by about 15% between runs, and at times it stole over a core. Each of the later runs first waited up to 18 s for it to stop that.

## The way there

Runs of 10 to 15 s, one each. All but the first have half an event of history for each account.

| after | checks a second | cores | µs a check | p99, ms |
| --- | --- | --- | --- | --- |
| checks in datagrams, and processes bound to cores | 30,000 | 28.9 | 966 | 50 |
| batches in datagrams, [four peers, direct writes of the log](fixed-costs.md) and [pacing](sharing-cores.md) | 30,000 | 23.9 | 797 | 25; four other variants collapsed |
| a cheaper client, which keeps its channels when it is late itself | 35,000 | 22.5 | 645 | 8.7 |
| polls every 2 ms, nodes on 20 cores, and a generator that wakes every 0.5 ms | 45,000 | 24.0 | 534 | 14 |
| fewer nodes beside the disk's interrupts, less state and more prefetching on both sides, huge pages for the load | 50,000 | 22.3 | 446 | 7.0 |
| rarer sweeps, and a renewed profile for the compiler | 60,000 | 25.8 | 430 | 11 |

The last row is the best of four runs at 60,000. One had 78 ms, since a smaller heap made every load process collect within its 10 s. On a host that stole cores, one had 111 ms and one collapsed.

The early collapses were storms of TLS handshakes. A load process that was late took its channels for dead, and dialed TCP in their place.

## Where the CPU goes

Samples of the whole machine at 42,000 checks a second, with the whole history, in µs a check. Sweeps have become rarer since.

| nodes | 322 | load | 187 |
| --- | --- | --- | --- |
| reads and batches: in the program; in the kernel | 80; 60 | sending checks: in the program; in the kernel | 36; 30 |
| applying, for three copies | 63 | consumers' batches and their acknowledgements | 62 |
| polling, and sending acknowledgements | 39 | receiving answers | 36 |
| the host, peers and the log | 40 | Go's scheduler | 7 |
| sweeps and checkpoints | 20 | the generator and the judge | 6 |
| Go's scheduler, handshakes and the rest | 20 | the rest | 10 |

The profile is flat, and most of it is cache misses: no function of the program takes more than about 3%. From 45,000 to 60,000 the machine's use rises by only 3 to 4 cores.
So about half of the cost is fixed. Consumers are the largest part: 32 of them send each of 96 nodes 25 batches a second, and get as many acknowledgements. We estimate that at 4 cores.
Gathering for 50 ms in place of 40 saved 0.4 of a core, and leaves no room within the 100 ms of an acknowledgement.

## What sets the tail

A usual second has a p99 of 6 ms while the cores are 70% busy, and of 9 to 12 ms at 80%. A check needs five cores in turn, and waits for the slowest.

| stall | cure |
| --- | --- |
| On 18 cores, six had six nodes each, and were 83% busy while the others were at 68%. | The nodes get 20 cores. With 19, the same happened. |
| The last core takes the interrupts of 3,700 fsyncs a second. It had half of all long waits. | It gets two nodes or so. |
| The process that judges sends every check of the hottest merchant, and had twice the others' p99. | It gets only one consumer. |
| Reading all nodes' metrics holds each core for milliseconds. | The runner reads them only before and near the end. So nothing scrapes the fleet during a run. |
| For 25 s the p99 was 15 ms. We think that Go had returned part of the load's heap, which came back in huge pages. | Only the first touch takes huge pages. One later run had a spell as long, at another time. |
| A load process collects the garbage of 80 clients on its one thread. That second's p99 is 25 to 200 ms. | None. Each process collects once in a run, since it has up to 2 GiB of room. A real pod would collect an eightieth as much, more often. |
| The host takes a virtual core away for 5 to 20 ms, for about 0.3% of the time. | None. |

Clients that look at their sockets every 1 ms in place of 0.5 save 5% of the load's CPU. The tail was no different at 57,000, and we kept the shorter wait.

## The figures

These have the whole history. [A page of figures](earlier-figures.md#a-fleet) has those of stalls, cold starts and faults.

| commit | checks a second | seconds | p50 | p99 | p99.9 | cores | µs a check | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ed2cb67d | 42,000 | 160 | 3.1 | 13 | 53 | 22.3 | 531 | none |
| 9f60fdbf | 54,000 | 135 | 3.9 | 22 | 123 | 26.0 | 482 | 10,693 events |
| 05641afd | 45,000 | 180 | 3.1 | 7.4 | 30 | 22.2 | 494 | none |
| 9d7e00cd | 45,000 | 180 | 3.1 | 13 | 45 | 22.5 | 501 | none |
| 9d7e00cd | 40,000 | 180 | 2.8 | 5.8 | 23 | 20.1 | 503 | none |
| 9d7e00cd | 40,000 | 180 | 2.8 | 5.5 | 21 | 19.7 | 492 | none |
| 9d7e00cd, with 60 million accounts and half an event each | 40,000 | 180 | 2.9 | 6.5 | 25 | 20.8 | 519 | none |
| 366b557d, while the host stole 0.35 of a core | 40,000 | 180 | 3.0 | 11 | 37 | 21.0 | 526 | none |

Each run had about 1,160 checkpoints, and over 1.4 million judged answers, of which none was wrong. The two runs of 180 s that missed 8 ms also missed the 100 ms of acknowledgements, with 160 and 109.
The one at 45,000 had a spell of 25 s at 11 to 36 ms while the host stole nothing. We have not traced it. Two more long runs, on hosts that stole cores, were stopped before they reported.

## With short turns, and on a Zen 5

These runs followed [the changes to a node that shares its core](sharing-cores.md#short-turns). The Zen 5 is a virtual machine too, with one disk for all nodes. No judged answer was wrong.

| processor, commit | checks a second | seconds | p50 | p99 | µs a check: nodes + load, machine | cores stolen | handovers | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zen 5, ae3cb1dc, before them | 60,000 | 60 | 3.3 | 37 | 219 + 144, 366 | 0.1 | 44 | 4,091 events |
| Zen 5, 1985f54c | 60,000 | 180 | 2.9 | 16 | 210 + 131, 344 | 0.2 | none | none |
| Zen 3, 1985f54c | 45,000 | 180 | 3.8 | 28 | 339 + 213, 556 | 1.3 | none | none |
| Zen 3, 3b11c114, instrumented, one event of history | 50,000 | 100 | 5.5 | failed | 328 + 206, 537 | 2.2 | none | 70,000 checks |

In the second row the median second had a p99 of 8 ms, and the best 4. Ten seconds had 40 to 100 ms. In a traced run, such groups of seconds were the load processes' collections, which all come together; this run had 25.
Those also began the last row's collapse, at 83% busy, and it had not ended 14 s later. The host stole over half a core in six of our last eight runs on a Zen 3, so they say little about the changes.

**The Zen 5's disk stalls.** In two instrumented runs, fsyncs began to take 100 to 900 ms after about 20 s, on all nodes at once. Each node then applied its backlog in one go, and checks waited 30 to 80 ms.
Checks are now shielded from that, and the nodes write half as much. Acknowledgements can't be shielded.

**Durability is now measured from outside.** The first load process sends one extra event with new entities for each 3,000 checks, and reads it every 5 ms until a plain check counts it everywhere. So a figure may be 5 ms too high.

| p99, ms | a check's event is durable; aim 50 | another event; aim 100 | its acknowledgement; aim 100 |
| --- | --- | --- | --- |
| 13 nodes on a Zen 5, 4,000 checks a second, 26 samples of each | 45 | 84 | |
| the second row above | 123 | 168 | 180 |
| the third | 76 | 111 | 125 |

The median for a check's event is 35 to 40 ms, so the 50 leave no room for stalls.

At 500 checks a second the fleet takes 4.9 cores of the Zen 5, measured before `SCHED_BATCH`, and 5.7 of a Zen 3. The aim was 3. At that rate a node still has all of its 40 rounds, which are most of its cost.

Consumers' packets are as they were. By the gain of gathering for 50 ms they cost about 2 cores, not 4. Batches timed to meet every third round would save under half of that, and by calculation take the acknowledgements' p99 to 95 ms without any stall.

## Four more runs on a Zen 5

Each is `lately bench --fleet --duration 180s`, at 60,000 checks a second, with no handover. We spoilt the first three: a job of ours that searches and trims a build cache started during each, on the same cores and disk.
We stopped it before the fourth. One run doesn't show how much of the difference is that job's.

| commit | p50 | p99 | worst second | batches' acknowledgement p99 | µs a check | failed calls | cores stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d9ce1ecb | 3.1 | 25 | 754 | 803 | 370 | none | 0.2 |
| d9ce1ecb | 3.4 | 58 | 467 | 885 | 393 | none | 0.3 |
| d9ce1ecb | 3.3 | 34 | failed | 459 | 378 | 7,840 | 0.6 |
| 0ffd90f2 | 2.8 | 12.5 | 180 | 98 | 340 | none | 0.3 |

At 0ffd90f2, which has the back-off of handshakes, two cold starts at 40,000 checks a second were normal after 2 s, and two stalls after 2 and 7 s. The nearly idle fleet took 6.0 and 6.5 cores.
Of three runs that kill a node at 40,000 with a timeout of 10 ms, the third failed all checks already before the kill. Other work may have started beside it. We have not traced it.

## Left open

- With a timeout of 10 ms, an overload can outlast its cause. After a node was killed at 35,000 checks a second, on hosts that stole about two cores, most checks failed for the remaining 12 s in two runs of three.
  Both sides went from about 70% busy to over 90%, with few dials. Two runs without short turns did no better. We have not traced it.
- The seconds of 9 to 18 ms in the Zen 5's long run were not traced.
- The judge doesn't yet rely on what the reads of extra events have shown.
