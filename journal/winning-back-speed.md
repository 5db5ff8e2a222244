# Winning back speed

**Decision.** Keep the protocol, trace the bad day's worst rows, and remove what they waited for. This page has the result of all that work together.

**Three nodes hold a quarter more, and the bad day is no better as a whole.** Its sale has improved, and its returns of several nodes have got worse.

| part | what it gained by itself |
| --- | --- |
| [Fuller Forwards](fuller-forwards.md) | 5 to 7% of a check's CPU in zones, and less than half as many answers sent twice on robbed cores |
| [Cheaper turns](cheaper-turns.md) | 1 to 2% of the CPU, and half of the late checks on robbed cores |
| [The computing of a check](the-computing-of-a-check.md) | about 2% of the CPU |
| [A sale, a bot and a surge](a-sale-a-bot-and-a-surge.md) | A sale's node is relieved within a second, and not after ten. |
| [Returns, shard by shard](returns-shard-by-shard.md) | A returning node refuses no events. A rolling restart cost almost nothing on the Xeon, [but not on a Zen 3](#the-bad-day). |
| [The default number of shards](default-shards.md) | nothing: it stays 192 |

## Capacity

Commit c6d497d6, 1bcdac62 and Valkey 9.1 took turns on an idle Xeon (family 6, model 207) with nothing stolen, by [the manual's method](../docs/performance.md#capacity). Each search began at the last one's answer.
A step is thousands of checks a second, and the p99 of checks and of acknowledgements in ms. Those in italics weren't held. The load sent at most 0.17 ms late at p99, and no judged answer was wrong.

| build | seed | steps | µs a check at the best |
| --- | --- | --- | --- |
| 1bcdac62 | 102485094 | 55.0: 3.6, 40; 57.8: 5.6, 44; *60.6: 31, and events failed* | 102 |
| | 4099725890 | 57.8: 3.3, 40; *60.6: 6.9, 63* | 99 |
| | 1932155623 | 57.8: 3.5, 40; *60.6: 6.7, 51* | 100 |
| c6d497d6 | 339444880 | 60.0: 2.3, 37; 63.0: 3.8, 40; 66.2: 4.0, 40; *72.9: 15, and events failed*; *69.5: 9.0, 4,981* | 89 |
| | 1381952074 | 66.2: 3.1, 38; 69.5: 4.7, 42; 72.9: 4.7, 41; *80.4 and 76.6: events failed* | 81 |
| | 1811956831 | 72.9: 4.2, 41; *76.6: 13, and events failed* | 81 |
| Valkey | 704095661 | 15.0: 7.8, 38; 15.8: 6.7, 31; 16.5: 7.6, 31; *18.2: 9.0, 46*; *17.4: 8.7, 43* | 291 |
| | 536273974 | 16.5: 7.4, 38; *17.4: 8.5, 41* | 274 |
| | 3659834087 | 16.5: 6.8, 35; *17.4: 10.5, 70* | 274 |

So three nodes went from 3.5 times Valkey to 4.4, and a check's CPU fell by 18%. The gains of the parts add up to less than that, and we didn't split the rest. A renewed profile and fuller batches at a higher load are in it.
**The edge is sharp:** one notch above the capacity, a million calls failed within 30 s, as they did in one search of 1bcdac62. [A fleet gains nothing](where-the-time-goes.md#the-fifth-run).

## The bad day

[The manual](../docs/scenarios.md#the-bad-day) has three days of ef196c21 in turn with 1bcdac62, on a quiet Zen 3. Later commits changed when a node gathers batches, and what a client sends in an overload.

- **The sale's refusals are gone, and its lateness isn't.** The nodes still use 10 of their 12 cores, and 2.4 to 4% of its checks are late. The load itself sent 1.6 to 2.4 ms late at p99 there.
- **A rolling restart and a lost zone were worse with every seed.** We had tuned returns on a Xeon, where a rolling restart went from 98.1 to 99.97%. One machine was not enough to judge by.
- **The bot's row hasn't moved.** Its checks are mostly late, and so is the load, by 1.5 to 2.6 ms at p99. One run had a second with 6.5% good, which we didn't trace.
- In zones a check's CPU fell by only 4 to 10% in two days, and rose by 4% in the one with most stolen.

**With a twentieth of every core stolen, a part of a day had 97.0% good, and 82.9% in its worst ten seconds,** where the targets are 99.5 and 97. That is one run of c6d497d6 on the Xeon, at 62,500 checks a second, beside [a thief](../experiments/steal) on all 32 cores.
Its rows were `none` 99.89, `new-disk` 99.7, `kill` 99.6, `bot` 99.1, `rolling-restart` 91.5 and `sale` 87.3. Bare packets lost nothing, probably because their threads can leave a robbed core, which a real host doesn't allow.
The same run of 1bcdac62 hadn't ended when its time did, so there is no figure to compare.

**A wrong guess, probably: that giving shards back one by one, at a higher floor, had made returns worse.** We took both changes out, and ran only those two troubles on the Zen 3, with 40 events of history, three times each in turn.

| good checks, % | as it is | without them |
| --- | --- | --- |
| `rolling-restart` | 99.86; 99.7; 99.8 | 99.7; 99.90; 95.1 |
| `lost-zone` | 99.6; 99.6; 99.3 | 97.7; 99.7; 93.6 |
| cores stolen | 0.04 to 0.07 | 0.32; under 0.1; 0.28 |

The one quiet pair is about equal, so the changes stay. These short runs don't show the whole days' loss at all. It may need a state that has grown for minutes, and **it is untraced.**

## What stands in the way

| target | result | why |
| --- | --- | --- |
| 99.9% of the day; 99% of its worst ten seconds | 97.8 to 98.7; 77 to 90 | Nodes use nearly two thirds of their cores with no trouble, so a sale or an absence fills them. Even on the Xeon, [failovers and collections](returns-shard-by-shard.md#what-stands-in-the-way) use up the allowance, the load's own among them. |
| 5.5 times Valkey, and in the end 10 | 4.4 | [The tail's profile](fuller-forwards.md#what-stands-in-the-way) and [the engine's](the-computing-of-a-check.md#what-stands-in-the-way) are flat. More needs a copy that doesn't apply, or one request for each check. |
| a third less CPU near the capacity | 18% less | the same |
| nine tenths of the capacity for 14 minutes | not run | |
| a median of at most 3.3 ms on the day | met: 3.0 to 3.1 | |
| 8 ms beside a hot card, a long log and the window's edge | [met in five short runs of the first and last; missed beside the log](cheaper-turns.md#a-hot-card-a-long-log-and-the-edge) | The outage's second has 8 to 15 ms. |

## Interfaces

The round's first fixes, at a62ed3f7, took turns with 1bcdac62 on a quiet Zen 3, three runs each. Go's and HTTP's calls, imports of JSON Lines, CSV and Parquet, Kafka's consumer and replay each ran on a narrow and a wide input.
Their ranges overlapped, and equal runs differed by up to a third, so no loss showed. They were not timed again after the work on speed, and Python and Java not at all.
An independent tester found that [callers who wait for each check](bugs/callers-that-wait-were-held-for-a-millisecond.md) had become up to six times slower, which is fixed.

## A robbed host

Two sets of runs met a Zen 3 whose host stole 3 to 10 of its 32 cores. They are void as figures, but they show what a deep shortage does.

| run | builds | cores stolen | result |
| --- | --- | --- | --- |
| the bad day's `none` and `sale`, at 21,200 checks a second, three runs each | 9a0be31c and 5de36c5f, which have a part of this work | 3 to 10.5 | Under 0.1% of checks were good in five runs, and 7.6% in the one with 3 cores stolen. Bare packets had 39 to 96%. Events failed in three runs, 5.2 million of them in the one with 10.5 stolen. |
| three nodes on the loopback at 28,200 to 37,800, three runs each | 1bcdac62 and 583ec007 | 7 to 10 | No step was held. At 37,800, 7,000 to 357,000 calls failed with the first build, and 122,000 to 452,000 with the second. |

No judged answer was wrong. Most checks were refused as `overloaded`, while the nodes got 7 to 9 of their 12 cores. So the cluster gives up far more than its excess. **That is untraced,** and these runs can't rule out that the new rules for a surge deepen it.
The seventh release had [ten such seconds](the-last-figures.md#the-bad-day) with four cores stolen.
