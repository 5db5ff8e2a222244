# The figures of version 7

**Decision.** The manual keeps only the figures that one commit can give in under two hours of one machine. All others [moved to the journal](figures-before-the-last-set.md).

## The problem

[One program](one-set-of-figures.md) could take all the manual's figures, but needed four hours, and so was never run to its end. The two pages came to cite over twenty commits, and most of their rows had one run.
The capacity in the README predated two changes of the protocol.

## Choices

| question | options | choice |
| --- | --- | --- |
| Which tables stay? | All, with shorter runs; or few, at their proper length. | Few. Steps of 10 s flatter a capacity, and short days [hid the cost of a new disk](the-bad-day.md#what-stands-in-the-way). The bad day replaces 23 rows of single failures. |
| How is the capacity searched? | A rise of 30% and three halvings takes five steps, even from the right answer. A fixed list of rates can miss the answer on either side. | Notches of 5% from a guess, in strides that grow with the distance. A right guess takes two steps, but [one that is too high spoils the search](#the-first-machine-wrong-guesses). The earlier builds get the same search by their patches. |
| What does 867b6a8 run? | It has no `save: after`, and only a few busy clients. | Its own benchmark, in the shape that is now called `bulk`. That is the cheapest shape, so the comparison favours it, as it does Valkey. |

## Capacity

Commit 58aef5b7 ran on two virtual machines with 32 cores of a Zen 3. Each step is thousands of checks a second, and then the p99 of checks and of acknowledgements in ms. A step that wasn't held is in italics.
The load sent at most 0.5 ms late at p99, and the host stole at most 0.02 cores, unless a step says otherwise.

### The first machine: wrong guesses

We began at 36,000 for this version, since a build had once [held 34,000 for 20 s](packets-of-a-check.md#three-nodes-at-34000-checks-a-second), and at 41,000 for a680ff8b, whose forerunner had [held 44,400](small-clusters-at-their-capacity.md). **Both guesses were far too high, and that wasted half of the time.**

| build | seed | steps | held |
| --- | --- | --- | --- |
| 58aef5b7 | 361421032 | *36.0, 34.3 and 32.7 failed calls* (1.2, 3.6 and 0.14 cores stolen); *29.6: 9.0, 104*; *24.4: 17, 1,409* (1.4 stolen); 20.0: 4.9, 42 (0.07 stolen); 22.1: 3.9, 41; 23.2: 5.5, 43 | 23,200 |
| | 1791446118 | 23.2: 5.5, 44; *24.4: 8.7, 61* | 23,200 |
| | 576365586 | 23.2: 4.4, 41; 24.4: 5.4, 43; 25.6: 5.4, 42; then the time ended | at least 25,600 |
| a680ff8b | 1279230833, 2699251940 | *41.0, and all eight lower steps down to 12.7* | void |
| 867b6a8 | 3898388472 | 20.0: 5.1, 24; 21.0: 6.1, 27; 22.1: 5.8, 28; 24.3: 6.7, 31; 29.6: 7.9, 41; *35.9: 13, 117*; *32.6: 11, 104*; *31.0: 15, 143* | 29,600 |
| | 189220443 | *29.6: 8.1, 41*; *28.1: 11, 45*; *26.8: 9.5, 51*; *24.3: 8.5, 40*; 20.0: 5.9, 29; 22.1: 7.3, 36; 23.2: 7.2, 36 | 23,200 |
| Valkey | 2555163390 | 7.2: 5.8, 31; *7.56: 8.7, 46* (0.2 stolen) | 7,200 |
| | 557328460 | 7.2: 6.0, 31; 7.56: 7.7, 34; 7.94: 7.4, 34; *8.75: 26, 135*; *8.34: 10, 51* | 7,940 |

**A search must not come down from an overload.** a680ff8b failed nearly every check at 12,700 a second, with under four cores busy and prompt acknowledgements. The likely cause is that the events which it had given up left its answers flagged. The failures' causes weren't kept.

### The second machine: from below

Each search rose on one cluster until a step wasn't held. A slash marks a fresh cluster, for a skipped notch or a lower start.

| build | first seed | steps | held |
| --- | --- | --- | --- |
| Valkey | 552817166 | 7.2: 6.5, 31; *7.56: 8.2, 39* | 7,200 |
| 58aef5b7 | 3930283814 | 23.2: 4.9, 41; 25.6: 6.1, 44; *28.2: 10, 109* / 26.9: 7.7, 49 | 26,900 |
| a680ff8b | 3372031424 | 25.6: 5.8, 42; *28.2: 9.5, 49* / 26.9: 7.6, 46 | 26,900 |
| 58aef5b7 | 3148600004 | *26.9: 8.1, 51* / 24.4: 3.1, 40; 25.6: 4.4, 41 | 25,600 |
| a680ff8b | 2026647538 | 26.9: 4.4, 40; 28.2: 5.3, 41; 29.6: 7.7, 45; 31.1: 6.8, 43; *32.6: 11, 52* | 31,100 |
| 58aef5b7 | 2712875336 | 25.6: 4.4, 41; 26.9: 5.6, 42; *28.2: 9.2, 58* | 26,900 |
| a680ff8b | 3446546422 | 26.9: 4.0, 40; 28.2: 4.4, 40; 29.6: 4.7, 41; 31.1: 5.3, 41; 32.6: 5.9, 42; *34.3: 9.5, 47* | 32,600 |
| 867b6a8 | 1852101370 | 23.2: 6.0, 28; 25.6: 6.3, 31; *28.2: 9.2, 52* / 26.9: 6.9, 32 | 26,900 |

At 26,900 this version used 5.8 to 5.9 of its six cores, and a680ff8b 5.0 to 5.5. So CPU is the limit. Why earlier runs on this kind of processor held so much more wasn't traced.
The machine seems to have grown quicker after the first round, with nothing stolen, so compare neighbouring rows.

## The bad day

*This release* is the seventh here. None of its 19.6 million judged answers was wrong.

![The share of checks that were not good in each second of the day with a quiet host, in this release and the sixth](bad-day.svg)

Commit 58aef5b7 ran the small size in turn with the sixth release, a680ff8b, on a virtual machine with 32 cores of a Zen 3 (AMD EPYC, family 25, model 1). A program first wrote to most of its memory, since [a fresh one is slower](the-bad-day.md#the-rig).
The load is 21,200 checks a second. That is half of what one earlier search found for six nodes of a680ff8b on such a processor.

    go build -o bin/ ./cmd/lately
    bin/lately bench --scenario bad-day --check-capacity 42400 --seed SEED

The sixth release gets the benchmark from [a patch](../docs/benchmarking.md#taking-the-manuals-figures), and `--router-cpus 0-5` to match. Its `--trouble` lists all but `new-feature`, whose fill it seldom finishes in time. It ran only two of the seeds.

| good checks, % | seed 1777089955 | the sixth release | seed 279488767 | seed 1903986597 | the sixth release |
| --- | --- | --- | --- | --- | --- |
| cores that the host stole | 0.06 | 0.06 | 0.50 | 1.39 | 0.69 |
| **the whole run** (target 99.9) | **98.3** | | **94.9** | **79.5** | |
| that, without `new-feature` | 97.7 | 84.5 | 93.6 | 86.7 | 78.8 |
| **its worst ten seconds** (target 99) | **81.5** | 13.9 | **48.0** | **0** | 6.2 |
| bare packets | 99.998 | 99.97 | 99.99 | 97.9 | 98.9 |
| their worst ten seconds | 99.97 | 99.5 | 99.8 | 28.6 | 67.3 |
| `sale` | 92.8 | 50.2 | 86.8 | 61.4 † | 47.6 † |
| `new-disk` | 95.0 | 81.0 | 96.6 | 97.0 | 83.6 |
| `rolling-restart` | 96.1 | 96.7 | 99.5 | 98.6 | 96.9 |
| `bad-link` | 97.5 | 99.1 | 99.97 | 99.4 | 99.0 |
| `lost-zone` | 98.4 | 20.1 | 98.5 | 79.8 † | 16.9 |
| `bot` | 98.4 | 93.7 | 99.3 | 88.0 † | 83.0 † |
| `freeze` | 98.9 | 94.5 | 99.6 | 73.2 † | 86.2 † |
| `growth` | 99.2 | 98.2 | 81.9 † | 84.9 † | 97.3 |
| `kill` | 99.2 | 96.2 | 99.2 | 83.0 † | 92.8 † |
| `new-feature` | 99.7 |  | 99.1 | 37.5 † |  |
| `cut` | 99.8 | 94.9 | 99.4 | 98.3 | 95.8 |
| `slow-machine` | 99.8 | 84.1 | 99.8 | 76.8 † | 60.8 † |
| `none` | 99.98 | 99.8 | 99.94 | 99.4 | 99.89 |
| a check's median, ms; bare packets took 1.4 to 1.5 | 2.9 | 2.2 | 2.9 | 3.5 | 2.4 |
| the nodes' cores in `none`, of 12 | 7.3 | 6.8 | 8.1 | 8.4 | 6.3 |
| the load sent late at p99, ms | 0.6 | 1.5 | 1.2 | 5.0 | 4.0 |
| failed events | 0 | 0 | 0 | **112,538** | 0 |

† The host stole 0.45 to 4 cores during that row.

**The command failed on two of this release's days.** With seed 1903986597, events failed. The host stole four cores during that day's fill, and for over ten seconds no check was good. With seed 279488767, the fill was unfinished when the day's time ended, 139 s into its row.

The days ran in the order of the seeds 1903986597, 1777089955 and 279488767. The time ended before a680ff8b's third.
Each cell here has the row's seconds, its bad checks in thousands, and the cores stolen.

| trouble | seed 1777089955 | a680ff8b | seed 279488767 | seed 1903986597 | a680ff8b |
| --- | --- | --- | --- | --- | --- |
| `sale` | 22; 48.9; 0.02 | 26; 380.0; 0.12 | 22; 89.4; 0.31 | 26; 295.0; 1.22 | 26; 400.0; 0.76 |
| `new-disk` | 57; 60.6; 0.05 | 23; 93.0; 0.06 | 29; 20.9; 0.04 | 69; 43.8; 0.03 | 28; 97.5; 0.02 |
| `rolling-restart` | 14; 11.6; 0.03 | 11; 7.6; 0.01 | 14; 1.5; 0.03 | 19; 5.5; 0.06 | 13; 8.6; 0.04 |
| `bad-link` | 32; 17.0; 0.33 | 32; 6.4; 0.03 | 32; 0.2; 0.04 | 32; 4.2; 0.03 | 32; 6.9; 0.03 |
| `lost-zone` | 33; 7.5; 0.04 | 43; 474.6; 0.12 | 33; 7.0; 0.08 | 40; 111.7; 1.56 | 43; 494.0; 0.34 |
| `bot` | 83; 28.6; 0.05 | 84; 113.0; 0.09 | 83; 13.1; 0.02 | 84; 213.1; 0.47 | 85; 307.2; 0.93 |
| `freeze` | 21; 4.8; 0.04 | 19; 22.0; 0.01 | 22; 1.9; 0.02 | 22; 125.2; 2.12 | 20; 58.5; 0.89 |
| `growth` | 42; 7.4; 0.08 | 57; 21.3; 0.03 | 127; 486.2; 2.20 | 84; 268.8; 1.65 | 59; 34.3; 0.27 |
| `kill` | 24; 3.9; 0.03 | 22; 17.5; 0.03 | 26; 4.3; 0.03 | 25; 89.9; 1.77 | 20; 30.5; 0.59 |
| `new-feature` | 161; 11.3; 0.04 |  | 139; 25.3; 0.01 | 81; 1071.9; 3.98 |  |
| `cut` | 21; 1.1; 0.01 | 22; 23.9; 0.02 | 23; 2.7; 0.01 | 22; 7.9; 0.07 | 19; 17.1; 0.20 |
| `slow-machine` | 32; 1.4; 0.05 | 32; 107.6; 0.02 | 32; 1.2; 0.01 | 32; 158.0; 2.40 | 43; 357.8; 2.68 |
| `none` | 20; 0.1; 0.02 | 20; 1.0; 0.14 | 20; 0.3; 0.11 | 20; 2.7; 0.24 | 20; 0.5; 0.06 |

- **The quiet day is no better than [a8b2b5d4's](figures-before-the-last-set.md#the-bad-day-of-a8b2b5d4) with its seed:** 98.3% both times. `new-disk` rose from 89.9 to 95.0%, and lasted 57 s in place of 34. `sale` fell from 97.1 to 92.8%, and `rolling-restart` from 99.4 to 96.1. One run can't rank those.
- No primary moved in any of this version's `bot` rows, where 82 to 94 had.
- **The failed events weren't traced.** Their row and their causes weren't kept. The load was robbed too, and sent 5 ms late at p99 over that day.
- The plot shows the quiet day, which is also the best. The median day has no partner of a680ff8b. Its seconds were copied from the run to three digits.

## Not taken

The first machine's wasted steps left no time for 96 nodes on one machine, the slice, 768 shards beside 24, or a flood. Their tables left the manual and the program.

## Fourteen minutes

The one long run was on the shared Xeon, since the quiet machine had no time left. Fault tests crowded its other cores for the first eight minutes, and its host stole 0.84 cores on average. It had 64 elections and 892 handovers.
We expected separate cores to be enough, and they weren't. Nothing was traced, so the run can't tell the machine's share from the product's. [The manual](../docs/performance.md#fourteen-minutes) has its totals.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median second's p99, ms | 5.9 | 3.1 | 6.4 | 2.7 | 4.3 | 9.3 | 2.7 | 2.4 | 1.8 | 1.7 | 1.6 | 1.4 | 1.2 | 1.2 |
| seconds with a p99 above 8 ms | 22 | 11 | 27 | 14 | 17 | 34 | 1 | 12 | 0 | 0 | 1 | 0 | 0 | 0 |
| checks that failed or were flagged | 7 | 0 | 16 | 4 | 24,749 | 606 | 51 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
