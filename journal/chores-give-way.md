# Chores give way to checks

**Decision.** Sending a round's entries and applying committed ones are *chores*. On a node with checks, a loop does a slice of them only in a turn that has found no check, and while another loop is left to watch the sockets.
A round is written in pieces of 16 KiB. Chores are overdue after 4 ms, or after 24 ms if no client waits for them, and then run in every turn as before. Applying doesn't give way while the node holds reads back, as in an election.

## The problem

With [loops that keep their cores](a-core-for-each-loop.md), whose method this page shares, nodes that were 83% busy still had 1 to 4% of their checks bad. We timed each stage of a check inside the nodes, with the kernel's
timestamps for the waits in sockets. This is the real size at 30,000 checks a second:

| stage | mean, µs | p99, µs |
| --- | --- | --- |
| a query waits in the primary's socket | 167 | 1,110 |
| from reading it until its `Forward` has left | 221 | 1,090 |
| that waits in the secondary's socket | 222 | 1,400 |
| from reading it until the answer has left | 166 | 800 |
| the answer waits in the client's socket | 314 | 1,060 |
| *a step of the host, under its lock; 6,600 a second* | 40 | 250 |
| *a slice of applying* | 215 | 675 |
| *writing a step's frames to TCP; 250 a second* | 475 | **3,040** |

No stage stands out, and a check waits for the slowest of four queries. But a third of the work needn't be done at once, and it comes in bursts in which *both* loops did it in every turn.
A round is about 200 KB, which the kernel cuts into 140 packets on the writer's core where the network device can't.

## Options

| real size; two runs | 30,000 checks a second: bad, % | p50, ms | median p99 | 21,200: bad, % | p50, ms | median p99 |
| --- | --- | --- | --- | --- | --- | --- |
| unbound loops | 2.4 | 3.58 | 8.2 | 0.048 | 2.62 | 5.6 |
| bound | 3.9 | 3.53 | 11.7 | 0.075 | 2.54 | 5.1 |
| and a poll claims one socket | 3.5 | 3.83 | 9.3 | 0.018 | 2.59 | 5.3 |
| and peers come first, while a second loop is woken for the clients | 2.0 | 3.42 | 9.6 | 0.011 | 2.50 | 5.1 |
| **and one loop at a time applies** | 0.94 | 3.41 | 7.4 | 0.015 | 2.51 | 5.1 |
| **and no turn with checks applies** | 0.82 | 3.25 | 7.2 | 0.009 | 2.50 | 5.1 |
| both of those, with peers first and 32 datagrams a turn | 1.9 | 3.28 | 8.1 | 0.005 | 2.44 | 5.0 |

The second row had 0.73% and 7.3 ms in the next run, which shows the noise. So the p50 is the surest column. Turns of 16 datagrams, or slices of 80 µs, changed nothing that we could tell.
[The patch](../experiments/turn-orders-and-collections.patch) has them all. Each row of the next table adds to the one above:

| half size, 23,000 checks a second, 79% busy | p50, ms | median p99 | median p99.9 | a write's time in the node: mean, p99 |
| --- | --- | --- | --- | --- |
| unbound loops | 3.17 | 10.7 | 12.7 | 8.7, 16.0 |
| bound | 2.67 | 6.0 | 8.0 | 8.2, 11.0 |
| no turn with checks applies, for up to 4 ms | 2.57 | 5.9 | 8.4 | 8.3, 12.0 |
| a round is a chore, one link at a time | 2.56 | 5.7 | 7.6 | 8.0, 11.3 |
| in pieces of 16 KB | 2.53 | 5.3 | 7.2 | 9.2, 13.6 |
| one loop at a time does chores | 2.40 | 5.3 | 6.9 | 9.3, 13.4 |
| **overdue after 8 ms, or 32 if no client waits** | 2.30 | 4.7 | 6.4 | 8.9, 12.5 |

The limits matter because overdue chores take both loops again. We chose 4 and 24 ms, which fit within a write's deadline and stay below the lag at which a node slows imports. That exact pair wasn't timed against the others.

**The price** is about a millisecond for each acknowledgement on a busy node. A node's oldest task is also more often 8 ms old, which slows the events that yield, such as a bot's.

Peers first was left out. It shortens the wait in the peers' socket by as much as it lengthens the two stages beside it.

## At the real size, and what is left

These are single runs of one commit on a Zen 3, with troubles of half their length.

| | good, % | cores stolen | |
| --- | --- | --- | --- |
| no trouble, 21,200 checks a second | 99.99 | 0.01 | The p99 was 5.0 ms. Three rows of 5 s had 98.9 to 99.9%, with up to 2 cores stolen. |
| 34,000 a second, without binding and chores; with them | 63; 88 | 0.11 | They alternated. The p50 was 6.5 and 4.4 ms, on 1.68 and 1.79 cores a node. |
| `bot` | 97.6 | 0.37 | Two fifths of the bad checks came from one load process at a time, some in its own collections. |
| `sale` | 86.5 | 1.50 | Too much was stolen for this to count. |

**Both targets are missed:** 99.9% in those two rows, and 8 ms at p99 with the nodes 90% busy, where the median p99 is 11.5. At 82%, before chores were cut into pieces, it was 7.2.
At 90%, reading peers first, shorter turns, and spinning for 300 µs on a lock each changed nothing.

- **At half size, the loops no longer wait.** At 90% their waits of over 0.7 ms add up to 0.2% of their time, and most bad checks are bursts of a single load process, which is short of a core.
- **At the real size, some turns still take 10 to 20 ms,** most of all while a node returns. Those runs had no trace of the cores. One traced return at half size had a burst of 1,900 bad checks in 0.3 s, with turns of 2 to 6 ms
  on the peers that were mostly work. The node that returned read its log back in a loop's chores, and its loops waited behind the bulk appliers.
- **Status reports and scrapes can't pause,** and keep a loop from its core for 1 to 3 ms. They are now the largest of the long waits.
- **Large nodes gain little from their cores.** Three nodes of six cores had a p50 of 9 ms at 50,000 checks a second, on 4.5 cores each, with or without these changes. They have two sockets for datagrams and one host, but we didn't trace it.
  Both loads that we tried there were beyond the nodes' capacity, so they can't show whether binding helps such a node.

One last run at half size and 15,000 checks a second had 99.1% good in the sale, whose median p99 was 4.6 ms. Its router was up to 10 ms late, and bare packets had only 99.77%.

Six nodes of one core, at 14,000 checks a second on the Xeon, had a median p99 of 4.0 ms without the rule for chores and 3.7 with it, on equal CPU.
