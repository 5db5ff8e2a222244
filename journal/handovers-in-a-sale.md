# Handovers in a sale

**Decision.** None here; [a later page](a-sale-a-bot-and-a-surge.md) traced the real size. Every wave of handovers that we traced brought shards back after an election, which one stall had caused, and cost few checks. Three changes are kept as patches, and none has a measured gain in a sale. The second one's weight of an update [is in the product, for the bot's sake](holding-a-bot-back.md#a-bots-events-moved-primaries).

## The problem

At the real size, the bad day's `sale` had 86 to 96% good checks and its `bot` 97.6%. One sale had 64 handovers and 3% flagged checks with nothing stolen, and the bot's row had 60 to 140 handovers.
Three rules can move primaries: [probes](slow-nodes.md), [the judge of work](judging-a-node-by-its-work.md) and [the planner's heat](placement.md#primaries). We guessed that probes take the merchant's primary for slow, since 64 is its 32 shards leaving and returning.

## Method

Throwaway counters logged each verdict, handover, cut, flag and survey, and each node's CPU. The processor was an Intel Xeon, family 6 model 207, shared with other work. The load's three processes had seven cores.
Each row is one run of 42859be9, and a sale has half as many checks again as the rate given. All but the first had the first two patches below behind switches. **The real size was not run.**

| nodes × cores | checks a second | trouble | good, % | nodes' cores | handovers | |
| --- | --- | --- | --- | --- | --- | --- |
| 6 sharing 6 | 12,000 | `sale` | 51.8 | 5.7 | 0 | An overload, with 0.4 cores stolen. The others had at most 0.02. |
| 6 × 1 | 10,000 | `sale` | 99.996 | 4.0 | 0 | |
| 6 × 1 | 13,000 | `sale` | 99.993 | 3.6 | 0 | The row before it had 13, after a stall in the warm-up. |
| 6 × 1 | 13,500 | `sale` | 98.4 | 4.4 | 27 | |
| 6 × 1 | 13,500 | `sale` | 93.1 | 5.0 | 21 | With the quicker planner. |
| 6 × 1 | 12,000 | `bot` of 11,500, `--shorten 3` | 98.4 | 4.4 | 35 | Bare packets had 99.5%. |
| 3 × 2 | 17,000 | `sale` | 99.2 | 4.5 | 0 | |
| 3 × 2 | 21,200 | `sale`, `--shorten 2` | 99.5 | 4.1 | 0 | |

The machine's speed changed by about a third between runs, as the column of cores shows, probably with what ran on the cores' other threads. So no two rows compare. A ninth run shared its cores with a build, and is left out.

## What moved the primaries

**The guess was not borne out.** No node counted as slow in any of those runs, by probes or by its work. Single peers found one late a few times, and never most of them.

A node stalled for 12 to 36 ms, its peers [found it lost](electing-at-once.md), and they won up to 27 of its 32 shards. They handed those back 2.5 to 4.5 s later. A row shows only those returns, since it has no column for elections.
So its handovers are mostly a count of stalls. The 64 of the real size may be two such stalls or one verdict, and that run's counters can't say which.

| part of one wave, in the sale with 27 handovers | bad checks |
| --- | --- |
| the stall of 16 ms and its election | 206, of which 150 were flagged |
| a later stall of 12 ms, with no election | 395, of which 99 were flagged |
| the two seconds with all 27 handovers | 18 of 40,000 |

Meanwhile three peers led 40 or 41 shards, and the busiest used 83% of its core. Beside the bot that was 86%. The wait before the return is meant for clients that must reconnect after a cut, which none must after a stall. We didn't try a shorter one.

One stall fell within a profile. That node's core had 17 of the 60 timer samples of those 30 ms, and each other node's had about 60. So the host had stopped that core, though hardly any time counted as stolen. We didn't trace the other stalls.

## What set the flags

- **A stall.** Flags from the replica set began before the node was found lost, and ended soon after. They are probably the answers of other copies, which can't rule out a missing attempt.
- **A cut of hot checks.** Once, just after a stall, the nodes flagged 404 answers for keys that clients [had named](floods-over-channels.md). In that run's other seconds, cuts refused up to 450 of the merchant's checks and flagged hardly any.

No sale had over 0.7% flagged, so the 3% remain unexplained.

## Should the merchant's primary shed its other shards?

It has 1.6 times the reads of the others, but used only 7 to 10 points more of its core, since a busier node does more in each turn. By the time that it is full, so are they. **Shedding can give it about 5 points, and the cluster no capacity.**

The planner moved nothing in a sale. It adds a shard's reads and updates, though every copy applies the updates. The merchant's shard had 20 times the mean shard's reads, but only 8 times that sum, and counts as hot from 9 times the median.
By calculation it would also need 5 to 11 s, for two surveys that are 5 s apart.

## The patches

| patch | what it does | shown | gain by itself |
| --- | --- | --- | --- |
| [busy-is-not-slow](../experiments/busy-is-not-slow.patch) | Heartbeats carry a node's load. A late node that fills its cores is slow only if its peers have room for its work. That replaces the excuse for a node that stands in for another. | In the simulator, a late node at 95% beside peers at 70%, or at 90% like all, is slow without it and not with it. One with slow cores, or kept from its cores, still is. | Unknown, since no real run had the verdict. |
| [weighing-shards-by-reads](../experiments/weighing-shards-by-reads.patch) | An update counts as a sixteenth of a read, and the 5 s between a node's surveys go. | A unit test with the traced rates. The planner acted 3 s into a real sale, and the merchant's primary ended with 24 shards. | Its CPU went from about 10 points above the others' to about 4. The effect on checks is unknown, as is the cost of 4 surveys a second in place of 1.2. |
| [sparing-busy-secondaries](../experiments/sparing-busy-secondaries.patch) | Answers avoid a secondary that is over 75% busy and busier than the others. No primary moves. | A story in the simulator. | **None.** It alternated every 2 s in the second and fourth runs. In the fourth, 1.20% of checks were bad without it and 1.95% with it, at a p50 of 2.16 and 2.23 ms. |

The simulator's long stories of slow nodes, bots, stalls and overloads pass with the first and the last. Only the stories of a node's load tell the hosts their CPU time, so the others merely show that nothing else has changed.

The first patch has two limits. A busy node among busy peers keeps its primaries even if its link is bad. And a node that stands in has no excuse while its peers run a release that sends no load.

Nodes that share their cores each measure themselves against all of them. In the first run they read 13 to 17% while those cores were 95% full, so no rule about a busy node applied.

## What the other bad checks wait for

| run | in bursts of one load process | beside a node's turn of over 3.5 ms | others |
| --- | --- | --- | --- |
| 6 × 1 at 13,500 | 3,293 | 2,909 | 615 |
| the same, with the quicker planner | 15,464 | 9,597 | 4,644 |
| 3 × 2 at 17,000 | 3,828 | 382 | 70 |
| 3 × 2 at 21,200 | 965 | 633 | 209 |
| the bot | 346 | 4,559 | 858 |

**48 to 89% of a sale's bad checks came in bursts of a single load process,** which lasted up to 300 ms while the other processes were served in time. In the first three of those runs, 42 to 48% of the late checks had waited for over 11 ms without failing.
Their timeout is 10 ms, so they were held up in their own process.

We guessed that its one generating goroutine was full. That was wrong in the run at 21,200, where it worked for at most 11% of the time and sent only 38 checks over 5 ms late. The run that was to profile the load processes was the spoiled one.

Two steps should come before any patch. One is to trace a load process through a burst, which would tell the client's own limit from a shortage of cores. The other is to show elections and slow verdicts beside the handovers in each row, and run the real size again.
