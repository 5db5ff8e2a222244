# Measuring on one machine

**Decision.** The headline is the `service` shape with TLS, at a rate that was held for 14 minutes. Capacity is measured with one cluster on the machine, beside
Valkey and the first release. [Performance](earlier-figures.md#three-nodes) and [scenarios](earlier-figures.md#scenarios) have the figures, and this page has the runs behind them.

## The problem

The first release's headline was 60,000 checks a second for 14 minutes, and 98,800 in steps of 10 s. Both came from a few busy clients, which is not how a
company calls a store. Its figures, with those of the [baseline](baseline.md) (commit `867b6a8`) and their plots, are in `docs/` at commit `9dbbff6`.

Each group of runs below had a fresh virtual machine, whose host had other tenants. *Stolen* is the CPU time that the host withheld during a run, over all 32 cores.
The first release was built by `experiments/build-first-release.sh`. In the rounds, its load processes got the 2 GiB of heap room that today's take.

## Capacity

Each cell gives thousands of checks a second, and the p99 in milliseconds. A step that wasn't held is in italics.

| | round 1, `2215f47` | round 2, `214bb55` | round 3, `214bb55` |
| --- | --- | --- | --- |
| `service` | 28: 6.5; *33: 11*; *38: 14* | 25: 3.1; 28: 5.1; *31: 8.1* | *28: 8.2*; *31: 14* |
| `pods` | 24: 5.0; 28: 6.8; *32: 10* | 25: 4.9; *28: 8.2*; *31: 10* (36 s stolen) | 25: 7.0; *28: 9.2* |
| the release's | 17: 4.4; 21: 7.2 | *21: 8.5*; *24: 11* (23 s stolen) | *21: 11* |
| `bulk` | *66: 13*; *76: 13*; *86: 16*, all with refused events (27 s stolen) | *58: 14*; *66: 104*; *76: 193*, all with refused events (78 s stolen) | 58: 3.3; 66: 7.2; 76: 5.1 |
| the release's | 86: 5.0; *98: 8.5* | *86: 7,209*; *92: 68*, both with refused events (66 s stolen) | 86: 4.7 |
| `save-first` | 14: 5.8; 19: 6.4 | 19: 7.8; *23: 9.0* | 19: 6.7 |
| the release's | 19: 6.4 | 19: 6.4; 23: 7.2 | not run |
| Valkey | 6.6: 5.5; *7.6: 15* | 6.6: 5.8; 7.1: 7.0 | 7.1: 7.9 |

In the first two rounds `bulk` ran first on the new machine, and lost the most time to the host. In the third it ran later, and lost 1 s. At `163822e`, on a quiet host and in steps of 8 s, it held 60,000 (7.7 ms) and not 75,000, while the release
held 90,000 (5.4 ms). That comparison led to the work in [the cost of a check](cost-of-a-check.md).

Since the host had spoiled two of the three rounds, `bulk` ran again at `99395da`, in steps of 30 s:

| | 70,000 | 80,000 | 90,000 | seconds stolen |
| --- | --- | --- | --- | --- |
| three runs in a row | *16*; 7.3; 4.7 | *17*; 7.3; 6.4 | *18*; *10*; *13* | 15; 6; 2 |
| three rounds in turn with the release | | *12*; 7.3; 6.1 | *12*; *11*; *15* | 54; 1; 2 |
| the release in those rounds | | *48*; 4.4; 4.4 | *107*; 6.5; 5.6 | 250; 1; 1 |

At 80,000 both use 5.1 to 5.2 cores, so the gap is in what happens near the limit: at 90,000 this version refuses events with 0.4 of a core idle. We have not found why.

After [the changes to threads, garbage and hedges](cost-of-a-check.md#three-choices-that-a-quiet-machine-reversed), in steps of 30 s. The seconds stolen are in brackets.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| `service`, `4fe522a` | *31: 14*; *34: 24* (15) | 31: 5.9; *34: 13* (1) | 31: 7.8; *34: 14* (3) |
| `pods` | *31: 12*; *35: 16* (37) | 31: 7.6; *35: 15* (5) | *31: 15*; *35: 14* (45) |
| `bulk` | 92: 6.0; *100: 8.5* (1) | *92: 6.3*; *100: 8.5* (1) | *92: 8.5*; *100: 6.7* (3) |
| the release's | *92: 104*; *100: 76* (115) | 92: 5.9; 100: 7.6 (1) | 92: 6.0; *100: 12* (3) |
| `save-first` | 23: 7.4 | *23: 10* | *23: 9.5* |
| Valkey | 7.1: 5.6 | 7.1: 6.1 | 7.1: 6.7 |
| `service`, `7f7f199` | *29: 15* (20) | 29: 6.0 (0) | 29: 5.1 (0) |
| `pods` | *28: 9.2* (17) | 28: 5.8 (3) | 28: 5.1 (1) |
| `bulk` | *86: 13* (38) | *86: 9.5* (1) | *86: 7.3* (0) |
| `bulk`, on another machine | 86: 6.0 (2) | *86: 7.0* (8) | 86: 5.9 (0) |

Every `bulk` step of this version that wasn't held had refused events. The idle 0.4 of a core is no fault of this version, since the release leaves nearly as much. Our best guess at the gap is
that secondaries give way for only 100 ms once a node is overloaded, so their batches are smaller just when CPU is short. It was not tested.

## Long runs

The `bulk` run of 14 minutes was at `64524ef`. Its events failed in each of the first ten minutes. A profile of another such run, on a busy machine, showed applying grow from 36 to 42% of the cores over eight minutes,
nearly all of it in waits for memory.

The pair at 25,000 checks a second ran at `c50b780`, and the pair at 15,000 and the 45 s of `bulk` at `ba269a9`. We had chosen 25,000 because a small cluster held 30,000 for 8 s.
In all four runs the tail shortened in the eleventh minute, when IDs began to expire and memory stopped growing. Without TLS at 25,000, the median second's p99 fell from 6 to 10 ms to 4.2.
The first touch of fresh memory is slow on these machines, and is the likely cause.

**Two clusters disturb each other.** Alone on the machine for 30 s, with its IDs partly filled, the TLS cluster had a p99 of 9.2 ms at 25,000, where the long run beside another had 18.
The two runs differ in more than that, so the pair gives only the direction. With two clusters and 10 cores for each load, `a0634c3` held just 17,400 in `service` and 10,200 in `pods`.
The load's own garbage collections were part of that, and have since been spaced out.

## Scenarios

`hot-card` at the usual rate, `failover`, `idle` and `overload` ran at `a0634c3`. The others, with `blocking`, `import` and the 96 nodes, ran at `163822e`. Both commits predate the last work on speed.
The manual's import, failover, raised hot card and flood from two clients are from `85d75f2`, and its flood from 200 is from `4fe522a`.
These runs were repeated because the host or the shared disk was busy. The manual has the second.

| scenario | the first run |
| --- | --- |
| `failover-planned` | worst second's p99 51 ms |
| `blocking` | 1,940 events a second by `Record`, and 18 ms for a lone one; the release had 590 and 11 ms |
| `long-tail-restart` | 10.3 s, with 5.4 GB of log and 1,200 s stolen |
| 96 nodes | p99 156 ms, with 330 s stolen; the second run lost 81 s |

`overload` from 200 clients first ran beside 1,000 ordinary checks a second, which were already too many for one core, so the manual's run has 150. The release, sent 45,000 events a second from 200 clients
on one core, saved 198 a second, failed 90% of the checks, and had not recovered when the run ended.

## What the runs found in the benchmark

- `window-edge` could not load its events, since the cluster now refuses history for a period whose IDs it has forgotten. They are now sent as disjoint.
- `long-tail` sized its second step from a slow first one, and wrote 5.4 GB in place of 3. A step now lasts at most 15 s.
- "Sending late" included the warm-up, in which 200 clients connect, and so could exceed the p99 of the checks themselves.
- In a collapsed step the servers' CPU was reported as 23 cores of 6. A node that had missed its first reading was counted from its start.

## The fixes against the third release, in further pairs

The command is that of [a page of figures](earlier-figures.md#this-version-against-the-fourth-release). Each pair ran in turn, three times each, and no answer was wrong.

| version | check p50, ms | p99, ms | server CPU a check, µs | memory, MiB | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- |
| 18b4357 | 0.58; 13; 1.3 | 3.2; calls failed; 8.7 | 188; 196; 202 | 1,673; 1,843; 1,730 | 0; 198; 77 |
| 2aa0868 | 0.61; 2.2; 3.2 | 5.1; 24; 25 | 187; 208; 206 | 2,070; 2,112; 2,056 | 11; 116; 95 |
| 18b4357 | 0.69; 0.56; 0.56 | 4.5; 2.5; 2.2 | 200; 184; 185 | 1,715; 1,752; 1,794 | 2; 0; 0 |
| a6a2f6e | 0.64; 0.59; 0.61 | 4.2; 2.9; 3.2 | 192; 187; 188 | 2,025; 2,058; 2,075 | 0; 0; 0 |
| 18b4357 | 0.62; 0.61; 0.54 | 5.1; 3.1; 2.1 | 194; 191; 183 | 1,668; 1,737; 1,781 | not noted |
| 6bfaa37 | 0.66; 0.64; 0.58 | 4.2; 3.9; 2.4 | 196; 193; 186 | 2,066; 2,065; 2,054 | not noted |
| 18b4357 | 0.69; 1.3; 0.70 | 9.5; 15; 6.4 | 198; 211; 198 | 1,675; 1,720; 1,767 | 8; 45; 10 |
| e5a669a | 1.4; 1.1; 1.4 | 40; 11; 180, and calls failed | 210; 208; 206 | 2,091; 2,079; 2,089 | 33; 28; 43 |
| 18b4357 | 0.61; 0.59; 0.53 | 4.2; 3.0; 1.9 | 192; 187; 179 | 1,685; 1,753; 1,710 | under 1 |
| 1f19dc7 | 0.72; 0.64; 0.59 | 5.9; 3.4; 2.7 | 201; 192; 187 | 2,071; 2,042; 2,035 | under 1 |

The first and the fourth pair ran on a busy host. In the fourth, the new version did worse than the release even where the host withheld as much from both:
one run refused 6,008 checks and 15,042 events as overloaded. That was not traced. The last pair ran minutes later,
on 1f19dc7, which differs only in the reader of files, and the host withheld under a second from each run.
