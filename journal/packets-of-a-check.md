# The packets of a check

**Decision.** Between busy nodes a `Confirm` waits for the next `Forward`. A turn takes its peers' frames first, and a busy shard's answers are sent once. A late secondary is forgiven as soon as it is heard.
Turns are not paced, and a client still sends each primary its own request.

**The aim was 5 cores for the bad day's six nodes, and it is missed.** Packets were not most of what a check had come to cost. What they did cause was lateness: detours, needless retries, and storms after a stall.

Unless a section says otherwise, figures are from half a bad day without trouble: three nodes of two cores, or six of one, on an Intel Xeon (family 6, model 207) that had other work on other cores.
Variants [took turns each second](../experiments/pacing-turns.patch) within one run, without PGO, and a cell is the median of 4 to 12 seconds. Only cells of one table compare: the same build took 229 and 298 µs in two runs, from which the host stole 0 and 0.6 cores.

## The count

Packets that nodes send and receive for one check of four queries, without the TCP of rounds and consumers. The first two columns have the rules of 5242fe46, at 10,600 and 12,000 checks a second.

| | 3 nodes | 6 nodes | floor for 6 | a fleet, by calculation |
| --- | --- | --- | --- | --- |
| requests received | 2.3 | 3.0 | 2.9 | 3.7 |
| frames with a `Forward`, and their further pieces | 1.8 + 0.4 | 2.6 + 0.3 | 1.4 | 3.7 |
| frames with only a `Confirm` | 0.8 | 1.5 | 0 | up to 3.7 |
| bare pings and pongs | 0.04 | 0.16 | 0 | |
| passed answers | 2.2 | 3.0 | 2.6 | 3.7 |
| bare acknowledgements | 0.75 | 1.4 | 0.7 | |
| the primary's own copies, and replies to repairs | 0.06 | 0.1 | 0 | |
| **all sent** | **6.0** | **8.9** | **4.7** | **up to 11** |
| `sendmmsg`, `recvmmsg` and `epoll_pwait` | 9.4 | 11.1 | | |

The floor has full frames of 1,134 bytes, of which a check's `Forward`s fill 1,550, and the parts of a check bundled at each secondary. Acknowledgements are those of the real size, where clients ask more often.
On the Xeon a packet took 3.7 µs to send and 1.3 to receive. With sealing, all packets were a fifth of a node's time. The rest is the same work as in [a node without sockets](cheap-shards.md), done in turns of one or two queries, on a core that has just slept.

## What didn't lower the cost

| three nodes, 10,600 checks a second | nodes' µs a check | p50, ms | p99 | turns a check | packets sent |
| --- | --- | --- | --- | --- | --- |
| 5242fe46 | 313 | 2.05 | 4.6 | 3.9 | 6.0 |
| at least 250 µs between two polls | 276 | 2.36 | 4.9 | 1.3 | 5.3 |
| 500 µs | 274 | 2.81 | 5.8 | 1.0 | 5.1 |
| 1 ms, and `Confirm`s wait | 238 | 3.68 | 7.7 | 1.0 | 4.3 |
| one loop in place of two | 203 | 2.18 | 4.8 | 1.2 | 5.4 |

**Pacing loses.** A check waits for it twice, and for the slowest of three nodes. Frames soon reach the size of a datagram, so packets hardly fall.

**Wrong guess: one loop's saving is headroom.** It is only the second loop's spare time. At 16,000 checks a second, two loops took 284 µs and had 0.4% of checks over 8 ms. One took 180 µs and had 4%, and one with a helper that only applied took 194 and had 12%.
So cores in use say little about headroom, and each later change was judged by the tail.

| not built | what it would save of six nodes' 7.2 packets, by calculation |
| --- | --- |
| A client sends its whole check to a node of its zone, which forwards the parts and is their secondary | About 1.5. A zone's two nodes hold half of the shards each, so that is 1.9 packets each way. And the frames back are no longer `Confirm`s that can wait. |
| A secondary waits for all of a check's parts, and bundles them | About 0.5. It needs the client to say how many will come, and a timer. |
| At most one frame to a peer in 0.8 ms | About 0.7, for 0.6 ms more. |
| No passing where zones are near | Nothing. On loopback at 24,000 checks a second, nodes took 196 µs with passing and 200 without. [Near the capacity](the-last-microseconds.md#no-passing-while-a-node-lags) it saves 5%. |

A packet costs about 2% of a check on the Xeon. None of these helps a fleet.

## What each change gains

**A `Confirm` waits for up to 0.5 ms,** if its answers were passed on and `Forward`s to that peer are usually under 1 ms apart. A fleet's pairs are quieter than that, so nothing changes there.
Six nodes sent 0.64 bare `Confirm`s a check in place of 1.55, and took 1% less CPU. Three on loopback at 24,000 checks a second sent 0.04 in place of 0.79, and took 196 µs in place of 208. A wait of 1 ms saved little more, and had three times the bad checks.
The first rule went by the peer's own frames. That also held a `Confirm` where no `Forward` was coming, and an idle node's timer is only good to a millisecond, which is all the margin that a primary gives.

**Loops no longer sleep on each other's `sendmmsg`.** The socket for peers had a plain mutex across that call. Channels and outboxes had plain ones too, which now spin first. A loop that sleeps on one waits until another thread takes it over. A flush had a p99 of 0.7 ms. This wasn't timed by itself.

**A late secondary is forgiven once it is heard.** It had been asked last for a time that doubled up to a second, unless 64 batches came in time. But every peer of a busy cluster is late for one batch in twenty. So 44% of the answers that had a near secondary took the far one.

| six nodes, 12,000 a second | answers a check by the far secondary | | three nodes, 19,000 a second | the same | p50, ms | over 8 ms, % |
| --- | --- | --- | --- | --- | --- | --- |
| recovered after 64 batches | 0.91 | | after 4 batches | 1.15 | 3.3 | 4.7 |
| after 16; after 4 | 0.60; 0.39 | | **once heard, and after 2 ms** | 0.57 | 3.1 | 2.9 |

The doubling was meant for a bad link or a stuttering machine. A retry serves those until [probes](slow-nodes.md) name the node.

**A busy shard's answer is sent once.** Its batches go through both secondaries in turn, and one often confirmed a later batch first. The primary then sent the other's answers itself: at the real size, 0.3 packets a check, and 0.6 in the sale.
It now waits for that secondary's own `Confirm`, or for the retry. The next section has its figures.

**A turn takes its peers' frames first.** A loop had claimed their socket, and then answered new checks for up to a millisecond. At 18,000 checks a second, the mean hop to the secondary's step fell from 892 µs to 810, of which the network has 600.
The checks' p99 fell from 7.3 ms to 6.6, and those over 8 ms from 0.58% to 0.24%, for a tenth more steps. Reading the frames without a step gained nothing. A paced node still takes one step a turn.

**An answer that misses its batch takes the next.** The other loop's step took the batch while the answer was being sealed, for one check in 17. That answer then took two trips. This was counted, and not timed.

## Passing on a retry won, and then lost

One check in a hundred meets a loss on the bad day, so nine in ten of those must still be good. A lost `Forward` is the slowest kind: the retry, its `Confirm` and the primary's answer are three more hops.
[A patch](../experiments/passing-a-retry.patch) keeps a batch's sealed answers until it is confirmed, and gives them to the other secondary with the retry.

| three nodes | 13,000 a second, 0.3% loss: over 6 ms, % | 18,000 a second, 0.1% loss: over 8 ms, % | its p99, ms | its packets a check |
| --- | --- | --- | --- | --- |
| neither | 0.47 | 0.53 | 7.4 | 6.01 |
| a retry passes | 0.37 | 0.79 | 7.7 | 6.31 |
| both | 0.29 | 0.93 | 7.9 | 5.89 |
| **a busy shard waits** | | 0.41 | 6.8 | 5.85 |

It was in the product for a while on the strength of the first column. Two more runs near capacity agreed with the others. There, a batch in twenty is retried, nearly always for a peer that is merely slow, and the passes add to the other peer's work just then.
Passing again only once the peer has confirmed a later frame, which shows a loss, might keep the gain. It wasn't built.

## Three ways in which a busy node made itself busier

Each showed as a simulated story that passed only with some seeds. Every change to the protocol draws the seeds anew, so they had seemed sound.

| story | seeds that failed | cause | change | afterwards |
| --- | --- | --- | --- | --- |
| A big merchant after a surge | 4 of 12 | A node whose answers were tardy stopped passing them, to save CPU. It then sent those packets itself, where its idler peers had. | It stops only while it cuts ordinary checks. | 0 of 12 |
| A big merchant beside stalls of 5 ms | 4 of 8 | For 40 ms after a stall, clients sent three times their usual packets: a repair, a ping, and repairs of the ping. | No repair follows an unanswered ping for two overdue times, unless repairs have lately mended losses. | 0 of 16 |
| A bot's first quarter second | 7 to 10 of 10 | Its reads of other keys look ordinary until its clients hear of the hot one. So it didn't seem to prevail, and all checks were cut after 50 ms. | Nine tenths of the hot checks are cut while a queue lasts that has grown with a new hot key. | 0 of 10; about 90 payments fail, not 250 |

Passing through a real flood lost: at 26,000 checks a second, 80% of checks were over 8 ms with it and 36% without, in a run whose load was late too. Most passes were refused as overtaken, and an answer that is sealed and not passed shares its packet with no other.

## Tried, and not kept

| | result |
| --- | --- |
| [A margin that follows the last reply's lateness](../experiments/margin-from-the-last-reply.patch) | The stalls' story failed in 3 seeds of 16. Real clients sent as many repairs, and had no fewer bad checks. |
| Margins 0.4 ms shorter | Twice the repairs and retries, and the same tail. |
| A primary waits 0.7 or 1.5 ms longer before its retry | A half or a fifth of the retries. The bad checks went either way. |
| A step takes `Forward`s before the log's frames, so that fewer seem overtaken | About 1.5% seemed so with and without it. Probably the other loop reads the log's connection while this one has the datagrams. |
| Of two far secondaries, the one that the step has a frame for | Nothing that six busy nodes could show. |
| A limit on checks that grows four or ten times as fast while the queue is empty | The merchant's story failed as often. |
| A process with many clients looks at its sockets every 0.2 ms, not 0.5 | Every percentile fell by 0.18 ms, for 6% more of the callers' CPU. Only the benchmark has such processes, and a fleet's are short of CPU. |

The callers' own profile was flat, as [before](cheap-callers.md), and nothing was changed for it.

## At the real size

These ran in turn on an otherwise idle Zen 3 with 32 virtual cores, three times each. The later build has the first three changes above, in their early forms, and other work of the same days. It also counts packets, which costs a little.
The bad day had 21,200 checks a second on six nodes of two cores, ten events of history, 6 s of `none` and 12 s of `sale`. The host stole 0.3 to 0.5 cores from the first bad day of 5242fe46, and under 0.05 from the others.

| | 5242fe46 | a6bdcc3a |
| --- | --- | --- |
| `none`: good %; nodes' cores | 99.1, 99.8, 99.6; 8.3, 7.9, 7.9 | 99.6, 99.7, 99.9; 7.5, 7.6, 7.6 |
| `sale`: good %; nodes' cores | 79, 96, 97; 9.8, 9.3, 9.2 | 96, 98, 97; 9.2, 9.1, 9.3 |
| three nodes on loopback at 24,000 a second: p50, ms | 2.9, 1.6, 1.4 | 1.3, 1.3, 1.1 |
| their p99 | 12.5, 5.6, 5.6 | 6.4, 5.0, 4.0 |

**[The regression of three nodes](cheap-shards.md#three-nodes-near-their-capacity) showed only in the first of these runs,** on a fresh machine, and no acknowledgement took over 83 ms. So it wasn't traced to one cause.
The sleeping loops and the needless retries above both grow with the load, and would fit it.

There, nodes sent 7.2 packets a check and took 340 µs, in 1.8 turns. In the sale that was 7.0 packets and 290 µs, in 1.1 turns. A request's median was 2.2 ms and a check's 2.65.
Of the request's time, each of the two hops between zones took 0.78 ms, with its router's tick. The third hop, and a load process that looks at its sockets every 0.5 ms, have the rest.

At the end, ff2b21db ran in turn with the last release on another Zen 3. It has all of this page's changes, and also loops that are bound to their cores and chores that give way. Neither build counted packets, and runs took 12 s.

| three nodes on loopback at 24,000 a second | a680ff8b | ff2b21db |
| --- | --- | --- |
| p99, ms | 6.1, 3.5, 2.8 | 4.0, 3.1, 2.8 |
| p99.9 | 25.6, 10.8, 8.7 | 6.4, 5.4, 5.1 |
| the slowest acknowledgement | 100, 65, 60 | 49, 48, 46 |
| nodes' µs a check; packets | 212, 203, 196; 3.1 | 238, 236, 234; 5.7 |

Its bad day counted packets, and in every other second turned three changes off: the wait of `Confirm`s, peers' frames first, and a busy shard's wait. `none` had 98.8, 99.995 and 99.92% good, on 8.4, 8.0 and 7.8 cores. The host stole 0.3 cores in the first.
`sale` had 95.6, 86.5 and 95.4%, and the worst run had 64 handovers, which weren't traced. In two runs' sales, 6.2 and 2.9% of checks were over 8 ms with the three changes, and 17 and 5.5% without. With no trouble they saved 1.1 packets a check, and the tail went either way.
In one profile the kernel had 40% of the nodes' time: `sendmmsg` 16%, which is 8 µs a packet and half of it the test network's, polling and sleeping 6%, TCP 6% and `recvmmsg` 3.5%.

**What stands in the way** of 5 cores, which is 236 µs: three nodes on loopback take 235 µs near saturation, with 5.7 packets. Six have at least 4.7 by the floor above, pay for twice the rounds, and at 60% of their cores take shorter turns.

## Three nodes at 34,000 checks a second

We tried that one rate in place of a search for the capacity, three times each for `a680ff8b` and `de180afe`, in turn, on six cores of a Zen 3. The runs lasted 20 s, with 20 events of history.
**The host stole 1.7 to 8 cores in five of the six, so they compare nothing.** In the one quiet run, `de180afe` held: a check's p99 was 7.0 ms, an acknowledgement's 48 ms, and a check took 172 µs and 5.5 packets. None of its 430,000 judged answers was wrong.

The robbed runs show how an overload ends. All three of `a680ff8b` failed most checks. One of `de180afe` answered three quarters, trusted, and flagged the rest.
In the other nearly every check failed from the third second on, while the nodes sent 31 packets for each one that succeeded. That collapse wasn't traced, and the callers were robbed too. [Later thefts](the-last-microseconds.md#a-robbed-machine-recovers) left no lasting one.
