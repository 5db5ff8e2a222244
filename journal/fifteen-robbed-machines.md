# Fifteen robbed machines

**Result.** Where hosts steal time, a check takes about as long as bare packets on its own route of three machines. Its p99 is 1.1 to 1.5 times that of a direct round trip, so **it misses the aim of being below that**.
No tuning from one machine showed a gain or a loss here, and a keener judge of slow nodes gained nothing. So we changed neither. But 96 machines, which were robbed more, then showed [a rule that keeps robbed nodes leading](where-the-time-goes.md#why-robbed-nodes-kept-leading).
[The questions](where-the-time-goes.md#the-third-run) were written down first.

## Method

Fifteen nodes of four cores in three zones, with 192 shards, got their share of the full load from five machines of six cores: 9,375 checks a second from 150 clients, on 9.4 million accounts with one event each. The timeout was 2 s.
The machines were virtual, on AMD's Zen 4 (family 25, model 17), and all else was [as at full size](where-the-time-goes.md#method). No machine is left out of any figure. None of 1.4 million judged answers was wrong.

A bare round is the slowest of four round trips from the same callers. It goes either to a node and back, or to a node, to a second, and from there back, as a check does.

## Two builds in turn

Each build formed a new cluster twice, in the order of the rows, and both had their profile-guided build. Each row is 35 s.

| build | stolen from nodes; callers | a check: p50; p99, ms | bare and direct | bare, by a second node | a check over the direct round | good; bare within 8 ms | a node's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `de84e997` | 16%; 22% | 9.2; 46 | 6.6; 36 | 10.5; 46 | 1.41; 1.28 | 42%; 61% | 0.49 |
| `5242fe46` | 11%; 21% | 7.8; 41 | 5.2; 39 | 8.2; 47 | 1.49; 1.06 | 52%; 71% | 0.51 |
| `de84e997` | 17%; 24% | 8.7; 98 | 6.5; 65 | 11.0; 82 | 1.33; 1.52 | 45%; 59% | 0.49 |
| `5242fe46` | 10%; 13% | 6.8; 30 | 3.9; 21 | 6.2; 26 | 1.74; 1.43 | 65%; 88% | 0.54 |

The hosts stole more in both of the newer build's turns. We can't rule out that this is its doing, but the next section's build was as new, and had 10%. The ratios differ as much between a build's two turns as between the builds.
At most 5 of a row's 328,000 checks were flagged, and none failed.

Each turn went on with a kill and a lost zone. No check failed.

| build | stolen from nodes | flagged by the kill | by the lost zone | p99 of the zone's first second; bare, ms | the zone is ready again: median; last node |
| --- | --- | --- | --- | --- | --- |
| `de84e997` | 17%, 16% | 34, 33 | 204, 274 | 111; 101 and 152; 57 | 8.2; 11.5 s and 10.0; 10.1 s |
| `5242fe46` | 13%, 9% | 78, 26 | 165, 81 | 80; 18 and 68; 58 | 5.9; 6.9 s and 4.4; 6.1 s |

The newer build is ready later since it also waits for its primaries. Its copies had caught up after 5 to 8 s, and the older one's after 2 to 9. That leaves open whether [pacing by late answers](pacing-by-late-answers.md) costs a second or two where answers are always late.

## Each change by itself

Whole runs are too noisy here, so in [a throwaway build](../experiments/switches-on-robbed-machines.patch) all nodes flipped four switches each second, for 270 s with 10% stolen. We divided each second's quantiles by the geometric mean of both bare rounds' in that second.
Each cell is the change that a switch made, with its standard error.

| switch | p50 | p99 | the nodes' CPU |
| --- | --- | --- | --- |
| [loops](a-core-for-each-loop.md) aren't bound to cores | +0.8% ± 1.8 | −2% ± 5 | −0.6% ± 0.4 |
| [chores](chores-give-way.md) don't give way | +0.6% ± 1.8 | −6% ± 5 | −1.6% ± 0.4 |
| [Confirms](packets-of-a-check.md) don't wait for a Forward | −0.6% ± 1.8 | −6% ± 5 | +0.1% ± 0.4 |
| a primary asks the secondary with the best recent probes, and not the best median | −2.2% ± 1.8 | −3% ± 5 | −0.5% ± 0.4 |

Only the 1.6% of CPU is beyond the noise. The first three changes were made for full cores, and these nodes use half a core of four. They may seldom have bound a loop or delayed a Confirm, which we didn't count.
Nor did we flip the rarer collections. Over the whole run a check took 6.4 and 37 ms, a direct round 4.2 and 32, and one by a second node 6.5 and 39.

## Would a keener judge help?

A robbed node doesn't always lose its primaries. One led for a whole run of 35 s with 31 to 50% stolen. A probe counts for at most 10 ms, and a peer must be four times as late as the others, which is hard where all are often late.
So the same build took turns with three judges, 15 s at a time. The last needs no peers, and should show the most that a better signal could gain. Each row is 70 s or so, without the first 4 s of each turn.

| a node is slow | slow nodes | handovers | a check over the direct round: p50; p99 |
| --- | --- | --- | --- |
| as today | 1.5 | 173 | 1.45; 1.11 |
| if it is twice as late as the others | 1.9 | 369 | 1.53; 1.17 |
| as today, or while `/proc/stat` shows a quarter stolen | 2.5 | 635 | 1.52; 1.24 |

**We had guessed that the judge was the largest gap, and on these machines it wasn't.** Stolen time often comes and goes within twenty seconds, and a keener judge mostly moves shards back and forth. Turns of one judge differ by more than the judges do, so a gain of a tenth could hide here.
In that run, today's judge left a node with over 35% stolen leading in only 4 of 45 seconds. A node here also had six to nine peers, where one of 96 has four.

## What stands in the way

A check crosses three machines, and a direct round two. The callers were robbed as much as the nodes, and no choice of nodes goes round that.
To beat the direct round's p99, a check would have to ask two copies at once, [at twice the packets](hedged-reads.md). We didn't try that here.

**A timeout of 10 ms still fails some checks as `hot_key`, without a bot.** In two runs of 15 s, 44 and 48% of checks failed, beside 38 and 63% of bare rounds over 8 ms. At most 0.4% failed as `hot_key`, and 0.5% as `overloaded`.
A node counts the time that is stolen during a turn as work, so it probably takes itself for full and cuts checks. We didn't trace that.

**A test that showed nothing.** To see [a stall's refusals](a-stall-is-no-overload.md) on real nodes, we stopped all fifteen for 300 ms, seven times. Neither the build with that fix nor the one without refused a write, and no run on these machines did.
