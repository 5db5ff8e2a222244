# Work is budgeted by its time

**Decision.** Each copy measures what a byte of its shard takes to apply. That sizes its tasks, bounds what one shard may have in flight, tells a primary how far its successors are behind, and brings checkpoints forward.
A burst of updates to a large counter builds a passing index of its groups.

## The problem

All limits assumed 16 ns for a byte. An update of a counter with 10,000 groups took about 100 times that, so [secondaries fell behind without limit](bugs/secondaries-fall-behind-a-hot-card.md).
A faster search mends only that one case, and slow secondaries do the same with any schema. So the limits had to change too.

## What each part gains

These are simulated seconds, with updates of 0.5 ms. For the first three rows the secondaries take three times as long as the primary. Each row leaves out one part.

| Part, and what was measured | Without it | With it |
| --- | --- | --- |
| The successors' backlogs: writes resume after 25 s of a bot's events, and a kill | 21 s | 0.6 s |
| The same, with a bot's checks that save after | 38 s | 4.5 s |
| The same, after 30 s of a flood without a hot key | 26 s | 3.9 s |
| Checkpoints by time: writes resume after 30 s of a bot, and a restart of all nodes | 18 s | under 6 s |
| Weights: the median write of a bot's neighbours | 1 s, at which they time out | 20 ms |

## The search through the groups

One update of a full counter of 10,000 groups, for a value that it lacks. The machine was shared, so the times are rough. The counts are exact.

| Updates in the entry | Before | With the index |
| --- | --- | --- |
| 1 | 80 to 100 µs | the same |
| 240, as from a bot with 20,000 a second | the same | 7 µs |
| 10,000 | the same, and 5,000 to 10,000 groups read | 2 µs, and under 200 groups read |

| Option | Verdict |
| --- | --- |
| A second tree, by value | Not built. It changes the format, and each erasure, repair and merge would have to maintain it. |
| A lasting index in the heap | Not built. It takes about 400 KB for each such counter, outside the budget. |
| **An index for one run of updates** | Chosen. The search is costly only where updates are many, and nothing else has to know of it. |

Building it costs about seven searches. With a threshold of three, an entry of four updates took 2.7 times as long as before. With six, none takes much over twice as long.

## What failed

- **Weights for the node's whole backlog.** That limit already follows the measured speed, and the weights only lowered its floor. In a simulated flood the clients then sent 40 packets a second in place of 28, and 80% of the capacity was saved in place of 91%.
  Weights now bound only one shard's part.
- **Refusing by the whole backlog.** When the good secondary died, the other's old backlog refused 2,032 writes in 5 s, and would have gone on. That is the outage which the rule is to prevent.
  So growth counts at once, and an old backlog at a tenth of a second for each second.
- **Refusing a bot's checks, and nothing else.** Their events had been counted, so they became debts. The next primary logged 1.3 MB of them in one entry, and every copy was stuck on it for 54 s.
  Debts are now logged in pieces by the shard's weight, and not while its successors lag.
- **A task's time as it is.** One stall would make a shard look costly. No task counts as more than eight times the estimate, and a shard weighs more only from four times the usual cost.

## Other large objects under a bot

The engine alone took entries of 240 updates for one card, as from a bot with 20,000 a second, and then one of 10,000. These are single runs on a shared Xeon (family 6, model 207).

| The card has | µs an update | 10,000 in one entry |
| --- | --- | --- |
| a set of 2 million members, or of one million with `first_seen` | 0.9 | 7 to 9 ms |
| a set with `list: 100`, of 16 or of 1,000 bytes a member | 2.0; 4.5 | 19; 49 ms |
| a sequence of 10,000 items, in order or up to 0.4 s late | 0.8; 1.2 | 8; 13 ms |
| four sets that each take a list of 127 new elements | 228 | 2.4 s, though a request of 8,000 is already too large |
| a counter of 10,000 groups | 6.9 | 17 ms |
| 64 of those | 729 | 1.3 s |

Three real nodes then had one crowded core each, 24 shards, 2,000 other checks a second with a timeout of 100 ms, and that bot for 40 s. Then its primary was killed.

| The card has | of the bot's events, saved | of about 80,000 other checks, failed; flagged | a neighbour's write succeeded after |
| --- | --- | --- | --- |
| four sets that take lists of 120 | 43,860 | 3; 27 | 0.2 s |
| 30 sets with `list: 100` | 243,460 | 0; 676 | 0.15 s |
| eight sequences of 10,000 | 759,300 | 64; 392 | under 0.1 s |

In an earlier run of the last row, 1,177 checks failed, and the load sent only 74,000. The machine was overloaded, and we didn't trace it. No run lasted for minutes, and none judged its answers.

## What is left

**A client's batch for one shard is still applied whole.** On those nodes, one request of 10,000 events for the card with 64 counters kept its shard's other writes waiting for 0.7 to 1.3 s, in three tries.
Other shards' writes, and plain reads of other entities, took up to 49 ms. One of 4,000 events for the card with four sets of lists kept them waiting for 1.5 s, and others for up to 77 ms.
In two of these four tries the primary's node handed its shards over, and had them back within seconds.

Nothing was changed. A client keeps a call's updates for one entity in one command, and the log's order makes the neighbours wait for it.
A bulk applier would spare the other shards, but it gives way to checks, so on a busy node the entry could pass the 3.5 s after which its primary resigns.
