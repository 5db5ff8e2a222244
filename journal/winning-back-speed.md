# Winning back speed

**Decision.** Keep the protocol, trace the bad day's worst rows, and remove what they waited for. This page has the result of all that work together.

| part | what it gained by itself |
| --- | --- |
| [Fuller Forwards](fuller-forwards.md) | 5 to 7% of a check's CPU in zones, and less than half as many answers sent twice on robbed cores |
| [Cheaper turns](cheaper-turns.md) | 1 to 2% of the CPU, and half of the late checks on robbed cores |
| [The computing of a check](the-computing-of-a-check.md) | about 2% of the CPU |
| [A sale, a bot and a surge](a-sale-a-bot-and-a-surge.md) | A sale's node is relieved within a second, and not after ten. |
| [Returns, shard by shard](returns-shard-by-shard.md) | A returning node refuses no events, and a rolling restart costs almost nothing. |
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

## Interfaces

The round's first fixes, at a62ed3f7, took turns with 1bcdac62 on a quiet Zen 3, three runs each. Go's and HTTP's calls, imports of JSON Lines, CSV and Parquet, Kafka's consumer and replay each ran on a narrow and a wide input.
Their ranges overlapped, and equal runs differed by up to a third, so no loss showed.

## A robbed host

Two sets of runs met a Zen 3 whose host stole 3 to 10 of its 32 cores. They are void as figures, but they show what a deep shortage does.

| run | builds | cores stolen | result |
| --- | --- | --- | --- |
| the bad day's `none` and `sale`, at 21,200 checks a second, three runs each | 9a0be31c and 5de36c5f, which have a part of this work | 3 to 10.5 | Under 0.1% of checks were good in five runs, and 7.6% in the one with 3 cores stolen. Bare packets had 39 to 96%. Events failed in three runs, 5.2 million of them in the one with 10.5 stolen. |
| three nodes on the loopback at 28,200 to 37,800, three runs each | 1bcdac62 and 583ec007 | 7 to 10 | No step was held. At 37,800, 7,000 to 357,000 calls failed with the first build, and 122,000 to 452,000 with the second. |

No judged answer was wrong. Most checks were refused as `overloaded`, while the nodes got 7 to 9 of their 12 cores. So the cluster gives up far more than its excess. **That is untraced,** and these runs can't rule out that the new rules for a surge deepen it.
The seventh release had [ten such seconds](the-last-figures.md#the-bad-day) with four cores stolen.
