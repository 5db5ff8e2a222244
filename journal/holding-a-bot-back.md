# Holding a bot back by the other answers' tail

**Decision.** Checks with two more hot keys than the ordinary ones get only what leaves the ordinary answers prompt. A node that mostly sleeps holds nothing back. The name of an update that was given up ends once its shard has the mark.

## The problem

A node cut hot checks once it was nine tenths busy, and then to three quarters. But answers now wait for a secondary, and their tail passes 8 ms long before that. On six nodes that shared six cores, a rising bot had 91% of its checks answered, while a fifth of the others were late in its last seconds.
The node's share of busy time also misleads: it is divided by the loops that may run, and read 10 to 40% while each node used 60 to 90% of a core.

## The rule

An ordinary answer is *narrow* if it is confirmed only after half of its timeout. Each interval with such an answer shrinks the bot's rate, e-fold in 25 ms, and the others grow it, e-fold in 4 s. So it settles where 0.6% of the intervals have one.

| option | verdict |
| --- | --- |
| The existing sign of tardy answers | Tried first, with no gain. It allows for twice the slowest peer's round trip, which grew from 7 to 17 ms with the load. |
| Only while the node is half busy | Tried with that. It hardly ever held on shared cores, for the reason above. The rule now counts cores. |
| The same rule for one hot key | Only weighed. A merchant's sale would be cut for each stall, and its held-back events flag the rest of its answers. |
| Cut to the least at the first narrow answer | Only weighed. A customer with two honest hot keys would lose seconds of checks for one stall. |

## What it gains

The bad day ran with six nodes of two cores on an AMD EPYC, 21,200 checks a second, a bot of 20,000, `--shorten 2` and `--history 5`. We made three pairs of runs in turn, and only the last had a quiet host throughout. The new build also had throwaway counters.

| good checks, % | cores stolen | `bot` | `sale` |
| --- | --- | --- | --- |
| before | 0.06 | 97.39 | 87.1 |
| after | 0.01 | 99.37 | 94.1 |
| before | 3 to 5 | 58.4 | 56.5 |
| after | some; 0.07 in the sale | about 93 | 89.0 |
| after | about 4 | about 50 | 36.0 |

The first run of the old build didn't end within 150 s. The rules of this page hardly concern the sale, so its difference may be chance.

**Both rows still miss 99.9%.** Beside the bot, its first second had 5% bad checks, and other seconds 0 to 2.5%. The sale needs 9 to 9.8 of the nodes' 12 cores. Its merchant's reads cost no more than others in a profile, so it waits for cheaper checks.
About 1 to 2% of its answers are flagged, probably since each cut has the merchant's key named.

## A bot's events moved primaries

In whole days the bot's row stayed at 97.3 to 98.2%, with 82 to 94 handovers. The shortened runs above had ended before the planner acted.
The planner added a shard's reads and updates, so a bot's three shards counted as hot even while nearly all of its checks were held back. Each of their primaries then gave about nine shards to its peers.
But every copy applies those updates, so the moves loaded nodes that were as busy. **An update now counts as a sixteenth of a read.** That share was reasoned, not tuned.

These are single runs of the whole row at the real size, on a Zen 3 with at most 0.04 cores stolen. Each had about 1.76 million ordinary checks, and no answer was wrong.

| | bad checks | handovers | answered of the sudden and the rising bot, % |
| --- | --- | --- | --- |
| as it was | 25,500 | 95 | 3.9; 8.9 |
| an update is a sixteenth, and [a bot gets only its least share once a node is half busy](../experiments/a-bots-floor-when-half-busy.patch) | 13,500 | 0 | 4.0; 5.7 |
| no primary moves for any shard's load, with that least share; the state was larger | 19,600 | 0 | 2.3; 5.8 |

**Wrong guess: the bot gets too much.** On a Xeon with room to spare, 30 to 90% of its checks were answered, and the rule lets it raise the others' tail by design. At the real size it was at its least share already.
So we left that patch out: it would also refuse honest checks with two hot keys while all answers are prompt. The new weight alone was first run in [the last figures](the-last-figures.md).
It also makes a sale's merchant hot, [which we had seen only at half size](handovers-in-a-sale.md#the-patches).

**Wrong guess: the Go client stalls.** At half size most bad checks came in bursts of one load process, as [in the sale](handovers-in-a-sale.md#what-the-other-bad-checks-wait-for). We logged each process every 100 ms. No collection ran in any burst.
But two of the three processes had one core each, and used 75 to 87% of it in most bursts, beside their routers. At the real size each has four. So those bursts say little about the product.

## A node that sleeps

On 96 machines whose hosts stole much of their time, 60% of checks with a timeout of 10 ms failed, where bare packets missed 8 ms in 31%. One possible cause is that reads which wait for a robbed machine look like a standing queue, which no cut shortens.
In the model of the queue, a node at a fifth of its capacity whose reads all came 6 ms late cut 36% of its hot checks, and now cuts none. We did not run that fleet again.
