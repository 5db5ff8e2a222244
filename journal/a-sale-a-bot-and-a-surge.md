# A sale, a bot and a surge, traced at the real size

**Decision.** A busy node reports a hot shard to the planner itself, so its other shards leave within a second. A sale is cut only while reads queue. A surge's limit starts from the node's calm capacity.
Several needless refusals and flags are gone.

All real runs were on an Intel Xeon (family 6, model 207) that other measurements shared, each on cores of its own. Its speed drifted by a tenth between runs. Each figure is of one run.
The bad day had six nodes of two cores, 62,500 checks a second, 20 events of history, and troubles of a half or a third of their length. [The tracer](../experiments/tracing-overloads.patch) counts each process's bad checks, waits, cuts and refusals.

## What the bad checks waited for

| trouble | what the trace showed | change |
| --- | --- | --- |
| sale | The merchant's primary had 86,000 reads a second, and its peers 57,000. It used 96% of its cores against 88%, and its reads waited 1 to 1.6 ms against 0.1. The planner moved its other shards 8 and 11 s after the sale began. | It reports the shard itself. |
| sale | Once they had moved, the merchant was over three fifths of that node's reads, and so was cut until the node was 75% busy. It lost 20,000 checks a second while reads waited for 0.2 ms. | It may fill the node. |
| sale | Some checks had a second hot key, probably a busy shopper: one read of a cut check stands for up to 64. Their clients took them for a bot's, named the merchant, and then held back 63 of its checks in 64. | A key's count must pass the share by a standard deviation. |
| sale | 17,000 to 45,000 answers a second had `refusing_writes`, for a few refused events. | Only events outside checks make an entity hot for those. That alone didn't end these flags, so the full node's backlog probably refused them too. |
| bot | Up to 2,500 honest checks a second failed as `hot_key`. The largest merchant has about 15% of its node's reads, and clients cut every hot check beside the bot's backlog. | They cut only checks whose own key waits, or that have several hot keys. |
| bot | Most late checks waited in their load process, while the nodes' reads waited 0.1 ms. Each collection there cost 2,000 to 4,000, and a held-back check left about 6 KB of garbage, with the benchmark's own. | Merged writes are used again: about 215 allocations for each honest check, in place of 400. |

**The merchant's key is not costly.** In a profile its primary spent 11% of its time in the engine's reads, against 6.6% on a peer with two thirds of the reads. Spinning on the shard's lock took 1.5%.
**Wrong guess, of [an earlier page](handovers-in-a-sale.md):** shedding gives a node only five points of its CPU, so it can't matter. The points are few because a busy loop does more in each turn, but they are the ones in which the queue forms.

**Our first two runs mostly measured the rig.** `--shorten` takes the routers' real-time priority away, and builds ran at idle priority on the load's cores. The load's threads then waited for a core for up to 1.2 s in each second, in pieces of 4 ms.
The tracer keeps the priority.

## Moving a sale's neighbours

A node that is over half busy compares its shards' reads every 100 ms. It reports one that is hot twice in a row, by the planner's own threshold, and the planner steps at once. In one sale the last of 21 handovers came about a second after it began.

| option | verdict |
| --- | --- |
| [Survey each node more often](../experiments/weighing-shards-by-reads.patch) | It took 3 s, and makes every node build its whole report three times as often. A fleet would still take 48 s. |
| The node hands its shards over unasked, as a slow one does | Only weighed. Its peers would hand them back, and the balancer would exist twice. |
| Report a bot's shards too | That made 126 handovers in a row of 30 s. They cost little on a machine with room, but [had cost half of that row's bad checks](holding-a-bot-back.md#a-bots-events-moved-primaries) on one without. So a node that sees checks with several hot keys doesn't report. |

The next two sections have the sale's figures, since moving the neighbours gained little until the cut was mended too.

## How full a sale may make its node

The old rule cut prevailing hot checks until the loops worked for 75% of their time. But these nodes work for 66% with no trouble, and for 85% in a sale in which no read waits.

| checks with one hot key get | in the simulator |
| --- | --- |
| all, while reads wait under 0.5 ms | 24 of 6,223 payments failed beside a bot with one hot key, where the bound is 6. |
| **a share of the node's time that falls quickly while reads wait so long or answers are narrow, and recovers in seconds** | None failed, and the bot had 1,700 to 3,000 answers in place of 1,050 to 1,570. |

**That was not enough, and moving the neighbours made it matter more.** A merchant with a third of the checks has about 55% of its node's reads, and so doesn't prevail. Once its neighbours have left, it does.
Each stall then took its share down to 75% of the node's time. But cutting four fifths of the merchant's checks lowered that time only from about 80% to 70%, since applying and the peers' answers remain. So it was cut while reads waited 0.05 ms.

| then | result |
| --- | --- |
| no limit until reads have queued for a quarter of the last 250 ms | In the simulator, 1.5% of payments failed beside a bot with one hot key. |
| [the same, only if all that is offered fits](../experiments/a-sale-that-fits.patch) | The simulator passed. But under a cut the node underrates its capacity, so a real sale no longer seemed to fit. |
| **on a node that has been relieved, one hot key prevails only at twice the capacity** | The sale is cut only by its excess, once a queue stands. |

## The rows

Each build also has the cheaper tail and engine of its hour, so only the pairs that differ by one change show its gain. Those are single runs too.

| sale | good, % | failed as `hot_key` | flagged, % | nodes' cores |
| --- | --- | --- | --- | --- |
| a62ed3f7 | 72.4 | 30,700 | 11.1 | 9.9 |
| 58bf6283, without the report of a hot shard | 86.7 | 27,600 | 0.005 | 9.3 |
| 58bf6283 | 88.0 | 38,900 | 0.001 | 9.2 |
| with the rule for a relieved node, in a faster hour | 99.78 | 0 | 0.003 | 9.0 |
| *at nine tenths of that load, with a twentieth of the nodes' cores stolen:* about 58bf6283 | 93.3 | 13,900 | 0.004 | 8.6 |
| with the limit for a sale that fits | 78.6 | 58,500 | 4.9 | 8.9 |
| with the rule for a relieved node | 98.3 | 4,600 | 0.006 | 8.6 |
| **relieved from its own report on** | 95.8 | 0 | 0.008 | 8.9 |

In the first three, 8 to 11% of checks were late, and the load itself sent 7 to 10 ms late at p99. So much of the step to 99.78% is the machine's: an earlier run in a fast hour had 99.59% without the last rule.
The 4,600 refusals came from one cut of 170 ms, which began 26 ms before the node reported its shard, and ended as the first neighbours left. So a node now counts as relieved from its report on.
That run refused nothing, but 3.9% of its checks were late, against 1.1%. They came late in the sale and from all nodes alike, while the load sent three times as late, so we take that for the machine's drift.

| bot | good, % | honest checks that failed as `hot_key` | nodes' cores |
| --- | --- | --- | --- |
| a62ed3f7 | 98.0 | 1,370 | 9.1 |
| about 58bf6283, straight afterwards | 98.5 | 8 | 8.2 |
| an earlier build of this work, in a fast hour | 99.85 | 0 | 8.4 |

**Both rows miss 99.9%.** In the bot's second run, hardly a read waited on a node. The late checks waited in the load processes, and about half of them in the two seconds that had those processes' three collections.

## A surge's first second

The limit began at nine tenths of what the node had answered in the last 50 ms. Those are its worst, so the limit was half of the capacity, and grew by a factor of e each second.
These are the simulator's answers in the first second, as a percentage of the capacity, with one seed each.

| load, and timeout | 2 times, 10 ms | 2.5, 10 ms | 3.6, 10 ms | 2, 50 ms | 2.5, 50 ms | 3.6, 50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 99 | 85 | 79 | 101 | 77 | 54 |
| **start from the last calm capacity** | 106 | 91 | 81 | 106 | 87 | 77 |
| [also grow four times as fast while nothing waits](../experiments/quicker-limits.patch) | 104 | 91 | 81 | 95 | 87 | 77 |
| also cut as soon as the wait has grown four times in a row | 106 | 94 | 81 | 109 | 88 | 74 |

Two more faults showed on the way:

- **The measured speed froze while any read was late.** In the model of the queue, a node that fell to a quarter of its speed never recovered. It may now fall meanwhile.
- **The limit jumped by the loops' idle time,** which on a shared core belongs to other nodes. A node whose queue has stood twice now grows its limit slowly for 5 s.

| three nodes on one core, whose 2,000 checks a second rise to 12,000 | answered a second | in the worst second after the first |
| --- | --- | --- |
| a62ed3f7 | 3,300 | 1,700 |
| without the last rule | 6,000 | 2,100 |
| with it | 6,700 | 5,100 |

Both new builds also had that day's cheaper tail and engine. The first quarter of a second of a fourfold surge is still mostly lost: the node must read what clients sent before they heard of the cut.

**A stall of commits** of 200 to 250 ms flagged about 13,000 checks in three of nine runs with no trouble. By reading, the backlog passed a tenth of a second's writes. While nothing commits and applying keeps up, it may now hold half a second's.
A unit test shows that. We didn't catch another such stall.

## What lost

| try | result |
| --- | --- |
| [A flood begins only at a cut of 80 or 87.5%](../experiments/a-later-flood.patch), so that more answers stay trusted | At three to four times the capacity, simulated nodes refused the events, which flagged the answers all the same. Answers then fell as low as 1% of the capacity, where a flood keeps about 100%. |
| [A bot's updates gather for 50 ms](../experiments/gathering-a-bots-updates.patch), so that more share a command | Three nodes on one core used 0.84 and 0.86 of it, against 0.86 and 0.85. |

## What is left

- A flood's answers are all flagged, and rightly. Three nodes of one core got 72,000 checks a second for 10 s. The flags ended in the second in which the backlog did, under 2 s after the flood.
  We didn't repeat the run on 96 machines whose flags lasted for 75 s.
- A bot of ten times the traffic fails 370 to 880 of 2,000 honest checks in its first second on a shared core, as it did before.
- The last late checks of both rows come in bursts of one load process, which stands in for 67 callers on three cores.
- On a Zen 3 whose host stole 3 to 10 of 32 cores, under a tenth of checks were good even with no trouble, and most were refused. Bare packets had 60 to 95%. That wasn't traced.
  By reading, stolen time counts as the loops' work, so the stalls look like a standing queue. Each then sets the limit to nine tenths of what was answered, though no cut shortens such waits. A limit that knew the stolen time could tell the two apart.
- A node that is nearly full can cut a sale deeply in its first fifth of a second, before it has found the shard hot.
