# The secondary passes the answer on

**Decision.** A primary seals its answer as a datagram of its own channel, and puts that in the `Forward`. The secondary in the client's zone sends it on once it has confirmed.
`Forward` and `Confirm` are datagrams too, and their timer follows the measured time of confirmations. [The manual](../docs/internals/pending.md#passed-answers) has the rules.

Unless a section says otherwise, figures are from a small bad day: six nodes of one core, 8,000 checks a second, 1 ms between zones and 0.1% loss. The machine was an Intel Xeon (family 6, model 207), shared with other work.
The [patch](../experiments/timing-each-hop.patch) times each hop, and lets rivals take turns every 2 s within one run.

## The problem

[The tail](the-tail.md) made every answer of a primary wait for a secondary. On the bad day at its real size the median check then took 4.5 of its 8 ms. On a link that lost a tenth of one node's packets, 12% of checks were bad.

**Wrong guess: the node has waits of its own,** at the ends of turns, behind slices or in the links' writers. The prototype had been far quicker on loopback. But the waits were the hops themselves:

| one query, in a quiet interval | p50, µs | p99, µs |
| --- | --- | --- |
| from the socket until the primary answers | 3 | 470 |
| from then until the step that forwards | 64 | 240 |
| from that step until the one that has the `Confirm`, with the network's 1,000 and the routers' ticks | 1,360 | 2,090 |
| the whole query, as the client sees it once answers are passed | 1,960 | 3,110 |

So a second trip between zones was nearly all of the cost, and nothing in the loop was changed.

## Who sends the answer

| option | verdict |
| --- | --- |
| The secondary answers on its own connection to the client, as the prototype did | Not built. Clients need names that no other can take, answers must name their connection and request, and the client must drop second copies. It would also serve TCP. |
| The answer takes its place in the primary's stream, and the secondary sends that datagram | Not built. Each datagram repeats the stream's earlier bytes, so one answer's confirmation would release or hold up another's. |
| The same outside the stream, with a second copy in it | Not built. It needs no receipts, but sends every answer twice. |
| **The primary seals an unordered message, and the secondary only sends the bytes** | The secondary needs no session and no keys, and the client's slots and timers don't change. A lost one is repaired by the primary, like any reply. |

A primary that must refuse or flag a sealed answer gives the replacement the same number, so the client takes exactly one of the two. Nonces are random, so that is safe.

**Nearness is measured.** An option for the client's zone would be wrong by default. An answer's own round trip can't tell, since it crosses zones twice whoever is asked. So the client times each channel's first hello, and then one ping in 200 requests.
At first the best time aged at each ping. In the simulator a wrong start then outlasted 150 s, and a fleet's long run of far nodes could have ended a right one. Now only the nearest node's own replies raise it.

**What the primary used to learn from the `Confirm`** had to move. It judges the roster and the voters when it forwards, which the model shows to be enough. A `Confirm` also told a primary that it had been rolled back.
The secondary now compares the watermarks itself, and can't tell a rollback from an overtaken frame. So a tails frame gets its step's highest watermark, and about 0.1% are overtaken all the same. Those answers take two trips.

## What each change gains

Each cell is the median of four intervals of 2 s in one run, from which the host stole 2.6 cores. Bare packets took 1.2 ms at the median.

| | a check's p50, ms | its p99, ms | nodes' cores |
| --- | --- | --- | --- |
| the primary answers, TCP between nodes | 3.7 | 6.6 | 3.8 |
| the primary answers, datagrams | 3.3 | 5.8 | 3.5 |
| the secondary passes, TCP | 2.3 | 6.4 | 3.8 |
| **the secondary passes, datagrams** | 2.5 | 5.6 | 3.7 |
| the same, but a primary in the client's zone answers itself | 2.6 | 5.6 | 3.6 |
| the same, and the other secondary is always asked too | 2.5 | 5.5 | 3.8 |

In a later run with nothing stolen, the chosen design had 1.85 and 4.1 ms. Passing gains the trip between zones. Datagrams gain little until packets are lost:
with the same program and seed, `bad-link` had **92.3% of checks good over TCP, and 98.4% over datagrams.** A lost segment held up every later `Forward`, and the window collapsed.

Nodes' datagrams have a socket of their own, which a filter picks on the one port. On the clients' sockets they would wait behind a flood of checks, and a second port would be closed in most firewalls.
A connected socket for each peer would have changed which socket gets each client. Their keys come from the TLS of the heartbeat connection, so they need no handshake, and an earlier release just never answers the probes.

## At the real size

These are three runs of `0f202fb8` and `cbec6b65` in turn, on an otherwise idle Zen 3 with 32 virtual cores. The second also has the client's repairs, the slow node's detector, early elections and other work of those days.
The bad day had 21,200 checks a second on six nodes of two cores, five events of history, and only 6 s of `none` and 12 s of `bad-link`. No judged answer was wrong. The first run of `0f202fb8` had 1 to 2 cores stolen.

| | `0f202fb8` | `cbec6b65` |
| --- | --- | --- |
| `none`, good % | 91.1; 93.0; 97.8 | 99.3; 99.2; 99.4 |
| `bad-link`, good % | 77.5; 91.7; 89.9 | 98.5; 97.8; 99.0 |
| p50 of both, ms | 5.6; 4.6; 4.6 | 3.8; 3.5; 3.3 |
| p50 of bare packets, ms | 2.0; 1.7; 1.7 | 1.7; 1.7; 1.7 |
| three nodes on loopback at 24,000 checks a second: p50, ms | 3.1; 1.7; 1.8 | 2.6; 2.3; 1.9 |
| their p99, ms | 34.8; 5.3; 6.3 | 10.5; 9.7; 7.7 |
| their µs a check | 234; 227; 228 | 224; 221; 217 |

So three nodes at nine tenths of their cores gained nothing, and their p99 was worse. On the bad day, passing alone moved the median between 0.1 and 0.9 ms from one interval to the next.
At that commit a node passed nothing while its loops were three quarters busy, because each passed answer took a datagram to itself. A secondary now bundles the datagrams for one client, and a node stops passing only while it is short of time for ordinary checks.

That was not measured again at the real size. These are three Xeon nodes of two cores on loopback, at 20,000 checks a second, with the median of four or five intervals each:

| | p50, ms | p99, ms | nodes' cores |
| --- | --- | --- | --- |
| the primary answers, TCP between nodes | 1.02 | 3.2 | 4.84 |
| the primary answers, datagrams | 0.93 | 2.7 | 4.70 |
| passed, without bundles | 0.93 | 3.1 | 4.91 |
| passed, but not while the loops are three quarters busy | 0.85 | 2.6 | 4.82 |
| **passed, with bundles** | 0.83 | 3.4 | 4.86 |

The intervals of one row differ by more than the rows do. With no distance between zones, passing seems to gain a tenth of a millisecond for 3% of the CPU, and bundles save about 1%.

## Against the last release

The aim was a p99 at most 0.5 ms above that of `a680ff8b`, which confirmed nothing, and a median within 0.6 ms of bare packets, which took 1.18 ms. These are runs of 6 or 7 s in turn. The host stole 0.4 or 1.3 cores from those with a star.

| | `a680ff8b` | passed answers |
| --- | --- | --- |
| no loss: p50, ms | 1.70; 1.70 | 1.98; 2.18* |
| p99, ms | 4.2; 3.4 | 3.1; 4.4* |
| 0.1% loss: p50, ms | 1.66; 2.18*; 1.63 | 1.98; 1.98 |
| p99, ms | 3.2; failed*; 2.9 | 4.2; 4.4 |
| nodes' cores | 2.6; 3.1*; 2.6 | 3.2; 3.1 |

**The median is 0.8 ms above bare packets, and with loss the p99 is over 1 ms above the last release's. Both miss.** Without loss, two short runs show no difference in the p99.
The third hop costs the 0.3 ms: a router's tick, a wake-up and a step. It also gives a check about ten packets on its way in place of six. So one check in a hundred meets a loss, and the p99 is the time of a repair.

## A troubled secondary

The primary asks the other secondary after the usual time of a confirmation, plus two deviations or 1 ms. That is about 2.3 ms, where it was over 4.

- **A second of avoidance was far too long.** At 0.1% loss, a pair of nodes loses a frame or its reply several times a second, so the near secondary would always be avoided. The time now starts at one wait, and doubles unless 64 batches come in time.
- **Heartbeats overstate a confirmation's time,** 2.4 against 1.4 ms, probably since their steps do the most work. Confirmations are now timed themselves.
- **A timer outlived its batch.** A shard's next batch could inherit the last one's deadline. That caused 750 retries a second, where loss explains 70, and sent over a third of the answers by the far secondary. Without it there are 130.
- **One lost packet sent batches to a slow secondary,** which ranked ahead of one that had just been late, and had a long timer. That is probably why half a percent of checks were bad beside a stopped node that led nothing.
- **A gap lasted until the commit** if the other secondary confirmed meanwhile. A `Confirm` that shows one now has the batches sent again, once.

Afterwards, 17 s of `bad-link` had 99.83% of checks good, with the handover of the victim's shards. Then 17 s of `slow-machine` on that node, which by then led nothing, had 99.71%, beside 99.95% for bare packets and 99.98% with no trouble.
The host stole half a core in that row, and the rest wasn't traced. So a troubled secondary costs little, but "nothing" has not been shown.

**Passing through both secondaries** needs no timer. It cost 14% more of the nodes' CPU and 8% of the callers', and its median was no better. At the real size, where the routers are full, its median was 0.6 ms worse.
It does help where hosts steal much. The [simulator](../experiments/passing-through-both.patch) stopped the far and the near secondary for these shares of the time, in pieces of 1 to 10 ms. A cell has the queries over 6 ms, and the `Forward`s for each.

| stopped | one secondary | the same, waiting no longer than for the other | both | both, while the near one is erratic |
| --- | --- | --- | --- | --- |
| 2%, 2% | 0.07%, 1.0 | 0.11%, 1.0 | 0.03%, 2.0 | 0.06%, 1.1 |
| 12%, 12% | 1.0%, 1.1 | 0.5%, 1.1 | 0.4%, 2.0 | 0.8%, 1.6 |
| 5%, 25% | 0.4%, 1.1 | 0.7%, 1.1 | 0.5%, 2.0 | 0.6%, 1.3 |
| 12%, 45% | 4.1%, 1.2 | 3.1%, 1.1 | 2.1%, 2.1 | 1.9%, 1.8 |
| 30%, 30% | 4.7%, 1.2 | 3.5%, 1.2 | 2.6%, 2.1 | 2.8%, 2.1 |

The second column is free, and was kept with a margin. The last would add packets just when a cluster is short of CPU, since that makes peers erratic too.

## What is left

[A later pass](packets-of-a-check.md) built the second of these, tried the third, and dropped the doubling above.

- Clients on TCP, shards of five copies, and answers over 1,128 bytes still take two trips.
- A query costs four packets. The `Confirm` could wait for another frame to its peer, which by the prototype saves about 8% of the nodes' CPU. But it is what finds a lost `Forward` or a stopped secondary, and a fleet's pairs have too few frames for it to ride in.
- A retry doesn't pass its answers, and so takes half a trip more than it might.
- Nothing here was measured in a fleet, or behind a real NAT.
