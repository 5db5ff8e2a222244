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
