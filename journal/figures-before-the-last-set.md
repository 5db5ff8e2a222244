# Figures from before the last set

These left the manual when [all its figures were taken at one commit](the-last-figures.md), and are in the words that it had. Each names its commit.
[Small clusters](small-clusters-at-their-capacity.md) has its tables of capacity, costs, failures and floods, and [an earlier page](earlier-figures.md) those from before them.
A cell has the median run, and the worst in brackets. AMD's family 25 is Zen 3, and 26 is Zen 5.

## The bad day of a8b2b5d4

[Benchmarking](../docs/benchmarking.md#the-bad-day) defines it. **That build misses both targets by far:** 97.4 to 98.5% of checks are good, where 99.9% should be, and 78 to 83% in the worst ten seconds, where 99% should be. It meets them while nothing is wrong.
**A new disk, a sale and a bot cost the most.** No event failed, and none of 19 million judged answers was wrong. [The journal](the-bad-day.md#where-the-bad-checks-go) says where the bad checks go.

The figures are of commit a8b2b5d4. It ran the small size once for each of three seeds, on a virtual machine with 32 cores of a Zen 3 (AMD EPYC, family 25, model 1).
The load is half of release a680ff8b's capacity on that processor, which one search on a quiet loopback put at 42,400 checks a second. That build's own capacity wasn't measured.

    go build -o bin/ ./cmd/lately
    bin/lately bench --scenario bad-day --check-capacity 42400 --seed SEED

Release a680ff8b gets the benchmark from [a patch](../experiments/bad-day-on-a680ff8b.patch), and uses its own nodes, client and tools. Its whole days ran earlier, on another such machine, with three CPUs for the nodes' routers in place of six.
As a *control*, it ran only `--trouble kill,slow-machine --router-cpus 0-5` before each of that build's days.

Before those days and controls, a program wrote once to 112 of the machine's 128 GiB. A virtual machine whose host has yet to supply its memory [does worse](the-bad-day.md#the-rig), and a680ff8b's whole days had no such help.

Each cell has the seeds 1903986597, 1777089955 and 279488767, in that order.

| good checks, % | that build | a680ff8b | its control |
| --- | --- | --- | --- |
| **the whole run** (target 99.9) | **97.4; 98.3; 98.5** | **86.3**; 90.8 †; 91.9 † | |
| that, without `new-feature` where it came last | 97.4; 97.7; 98.1 | 86.3; 86; 87 | |
| **its worst ten seconds** (target 99) | **82.9; 82.4; 78.5** | **9.0; 14.8; 16.3** | |
| bare packets | 99.999; 99.995; 99.996 | 99.94; 99.95; 99.97 | 99.96; 100; 99.99 |
| their worst ten seconds | 99.99; 99.94; 99.87 | 99.26; 98.93; 99.06 | 99.83; 100; 99.95 |
| `new-disk` | 88.9; 89.9; 87.0 | 87.7; 75.4; 76.1 | |
| `sale` | 90.1; 97.1; 95.7 | 55.5; 57.6; 67.3 | |
| `lost-zone` | 98.2; 94.6; 98.1 | 14.8; 49.2; 22.7 | |
| `bot` | 97.9; 97.3; 98.2 | 96.5; 96.7; 98.1 | |
| `cut` | 99.6; 99.6; 98.1 | 94.8; 96.1; 95.7 | |
| `freeze` | 99.1; 99.0; 99.6 | 92.4; 95.0; 94.8 | |
| `kill` | 98.9; 99.4; 99.6 | 95.7; 95.9; 95.0 | 90.4; 96.1; 93.9 |
| `growth` | 99.2; 99.4; 99.3 | 97.2; 98.5; 97.5 | |
| `rolling-restart` | 99.2; 99.4; 99.8 | 96.4; 97.9; 98.0 | |
| `new-feature` | 99.5; 99.7; 99.7 | 96.4; 99.5 †; 99.7 † | |
| `bad-link` | 99.92; 99.6; 99.5 | 98.6; 98.8; 99.0 | |
| `slow-machine` | 99.8; 99.8; 99.8 | 82.9; 81.4; 82.7 | 83.5; 82.6; 84.6 |
| `none` | 99.97; 99.96; 99.97 | 99.05; 99.96; 99.99 | 98.85; 99.88; 99.96 |
| a check's median, ms; bare packets took 1.4 to 1.5 | 3.0; 2.9; 2.9 | | 2.4; 2.1; 2.1 |
| the nodes' cores in `none`, of 12 | 8.1; 8.3; 8.2 | | 7.1; 6.6; 6.5 |
| cores stolen | 0.08; 0.04; 0.03 | 0.06; 0.02; 0.01 | 0.75; 0.04; 0.03 |
| cores used by the nodes, the load and the routers | 17.9; 18.0; 17.9 | 17.3; 16.9; 16.7 | 16.6; 15.7; 15.7 |
| the load sent late at p99, ms | 0.66; 0.70; 0.61 | 0.47; 0.43; 0.41 | 0.98; 0.43; 0.45 |
| the routers did | 0.37; 0.35; 0.35 | 0.43; 0.42; 0.42 | 0.93; 0.34; 0.35 |

† a680ff8b's fill from about 1.8 GiB of CSV was unfinished when the run's time ended, over 200 s into the row, so the command failed.

**A long row flatters its share of good checks, and the whole run's.** With the last two seeds `new-feature` came last, and took about 160 s. A node is now ready only once it leads its shards again, so a row includes that hand-back.
Copies are also [paced](pacing-by-late-answers.md): `new-disk` lasted 25 to 46 s, and 12 to 25 in a680ff8b. So with the first seed it cost more checks than in that release.

**The slice doesn't fit on that machine.** With a680ff8b, its load has seven cores, and sent 238 ms late at p99 with no trouble. At half its rate, 99.6% of checks were good in one run of 20 s with no trouble.

## A busy node, and a year of history

This single run, on an 8-core Zen 5, shows a busy node after a day's 576 events for each account, once its IDs expire as fast as they come.

    lately bench --accounts 1000000 --history 576 --callers bulk --checks-per-s 5000 --duration 780s --server-cpus 0-4

| one node | MB | |
| --- | --- | --- |
| entities | 2,100 | 2,100 B an account |
| remembered IDs | 900 | 44.5 B an event |
| the rest | 390 to 430 | 13 to 14% of those two, which misses the target of a tenth |

The rest is mostly the Go heap, with the index of the log's tail. The manual's formula splits it into 200 MB, which a small node holds too, and 8% that grows with the data.
For the first 10 minutes of a shard's traffic, the index of its IDs has room to grow, and they take a few bytes more.

A card issuer has far fewer events, and keeps them for a year. In place of the 2,100 B, its account takes 6,000 B in memory, or 330 B with [`store: disk`](../docs/disk.md). These rows are calculated too.

| 60 million accounts, 390 checks/s | memory | data files, on all nodes | nodes |
| --- | --- | --- | --- |
| a year in memory | 1,170 GB | | 31 with 64 GB |
| a year on disk | 65 GB | 1,070 GB | 3 with 2 cores, 48 GB and a local SSD of 1 TB |

## An archive, and a check of 40 values

**An [archive](../docs/archive.md) in S3 has been timed only on a busy machine,** with three nodes on two cores. It was then 3 to 5% of their CPU profiles, and the p99 was 5.8 to 8.7 ms, against 4.6 to 7.9 ms without it.

A check of 40 values with a second hop took 303 µs of the nodes' CPU at 14,000 a second, with a p99 of 4.4 ms. That is one run on a Zen 3, shortly before ae3cb1dc.

## A fleet on one machine

96 nodes share 20 of its 32 cores, and the clients and 32 consumers the rest. There are 6 million accounts with 5 events each, or half an event in the runs of under 3 minutes.

|  | checks a second | p50, ms | p99, ms | worst second's p99, ms | batches' acknowledgement p99, ms | failed calls | handovers | busy cores | the machine's CPU a check, µs | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the full load, for 3 minutes | 60,000 | 2.8 | 12.5 | 180 | 98 | 0 | 0 | 20.4 | 340 | 0.3 | 1 | p99 8 ms; 330 µs |
| less, for 3 minutes | 40,000 | 2.8 (3) | 5.8 (11) |  |  | 0 |  | 20.1 (21) | 503 (526) |  | 3 |  |
| with `--size full --history 0.5` | 40,000 | 2.9 | 6.5 |  |  | 0 |  | 20.8 | 519 |  | 1 |  |
| with `--bind=false`, for 20 s | 30,000 | 2.9 | 7 |  |  |  |  | 24.6 | 819 |  | 1 |  |
| nearly idle, for 10 s | 500 | 0.7 | 1.3 |  |  |  |  | 5.6 |  |  | 1 | 3 cores |

From commit 0ffd90f2, on a Zen 5, for the first row; commits shortly before ae3cb1dc, on a Zen 3.

In the first row, plain reads showed a check's event after 54 ms at p99, which misses the aim of 50.
In three runs at d9ce1ecb, during each of which another program searched and deleted files on the same disk, the checks' p99 was 25, 34 and 58 ms, and one run failed 7,840 calls.
A Zen 3 doesn't hold that load. With one or two cores stolen by its host, its p99 was 28 ms at 45,000 checks a second, and it collapsed at 50,000.

Where several nodes share a machine, bind each to a core, and keep the cores under 70% busy. A node that has to wait for its core polls its sockets at intervals, which saves CPU and adds to each check's wait.
[The journal](fleet-on-one-machine.md) says where the time goes.

## Failures in a fleet

These are for [96 nodes on one machine](#a-fleet-on-one-machine). In the second table, checks have a timeout of 2 s. In all these runs, an election still waited for half a second.

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed; the timeout is 10 ms | 40,000 | 0.16 (100) | 0.0475 (0.22) | ∞ | 0.773 (7.58) | 0.608 (0.619) | 3 | 8 ms |
| a zone is frozen; the timeout is 50 ms | 20,000 | 0.005 | 0.55 | ∞ | 0.054 | 0.533 | 2 | none fails |

From commit 0ffd90f2, on 32 cores of 32 × AMD EPYC (family 26, model 2).

|  | checks a second | normal after, s | p99 from 5 s afterwards, ms | failed calls | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the whole machine stops for 2 s | 40,000 | 7 | 13.8 | 20,500 | 0.699 | 2 | 5 s |
| all clients start at once | 40,000 | 2 | 4.86 | 0 | 0.152 | 2 | 5 s |

From commit 0ffd90f2, on 32 cores of 32 × AMD EPYC (family 26, model 2).

This is one run of 85 s on [96 separate machines](fleet-on-separate-machines.md), with a timeout of 50 ms. No event failed.

| | checks that failed, of 60,000 a second |
| --- | --- |
| one node is cut off, and returns 10 s later | none in the 2 s after either |
| a zone is cut off | 2,812 in 2 s |
| it returns 15 s later | 1,197 in 2 s |
| the 77 other seconds | 2,331, nearly all in nine of them |
