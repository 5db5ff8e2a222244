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

## What is left

A client's batch for one shard is still applied whole. At 2 µs for each large counter, the largest batch for an entity with 64 of them takes over a second (calculated).
