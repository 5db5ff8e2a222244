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

## A robbed host

Two sets of runs met a Zen 3 whose host stole 3 to 10 of its 32 cores. They are void as figures, but they show what a deep shortage does.

| run | builds | cores stolen | result |
| --- | --- | --- | --- |
| the bad day's `none` and `sale`, at 21,200 checks a second, three runs each | 9a0be31c and 5de36c5f, which have a part of this work | 3 to 10.5 | Under 0.1% of checks were good in five runs, and 7.6% in the one with 3 cores stolen. Bare packets had 39 to 96%. Events failed in three runs, 5.2 million of them in the one with 10.5 stolen. |
| three nodes on the loopback at 28,200 to 37,800, three runs each | 1bcdac62 and 583ec007 | 7 to 10 | No step was held. At 37,800, 7,000 to 357,000 calls failed with the first build, and 122,000 to 452,000 with the second. |

No judged answer was wrong. Most checks were refused as `overloaded`, while the nodes got 7 to 9 of their 12 cores. So the cluster gives up far more than its excess. **That is untraced,** and these runs can't rule out that the new rules for a surge deepen it.
The seventh release had [ten such seconds](the-last-figures.md#the-bad-day) with four cores stolen.
