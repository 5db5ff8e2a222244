# Figures from before the set

These are the manual's measurements from before [one program took them all](one-set-of-figures.md), in the words that it had. They come from many commits. *This version* is the commit that a section names.

## Three nodes

The first section compares this version with the fourth release (`0da54a9e`), and the next compares the third (`18b4357`) with the second (`063c2de`). Those from [Capacity](#capacity) to
[Import](#import) were measured on the second release, and have not been repeated.

There, three nodes on 6 cores held **15,000 checks and 100,000 events a second for 14 minutes**, with 1,875,000 accounts, three durable
copies and TLS. The checks came from 200 clients and each counted its own payment. Their p99 was 3.6 ms.

[Benchmarking](../docs/benchmarking.md) describes the workload, the shapes of callers and what *held* means. [Scenarios](#scenarios) has the
figures under failure and overload. The figures here are for three nodes, and a larger [fleet](#a-fleet) batches less well.

They were taken over loopback on 32-core AMD EPYC virtual machines with one virtual disk: Zen 3, but for the first section, whose generation is unknown. There an idle round trip takes 0.04 ms, and an
`fdatasync` 0.25 ms. No run had a wrong answer. [The journal](one-machine-runs.md) lists the runs with their commits.

### This version against the fourth release

    lately bench --callers service --checks-per-s 24000 --history 20 --warmup 2s --duration 30s --server-cpus 0-5 --client-cpus 6-15 --processes 5

The release and commit 55ae278 ran in turn, three times each, alone on the machine. No call failed. The memory is that of all three nodes after the run.

| version | check p50, ms | p99, ms | worst second's p99, ms | server CPU a check, µs | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| this | 0.74; 0.72; 0.70 | 5.5; 5.1; 4.6 | 18; 13; 11 | 200; 197; 198 | 2,055; 2,106; 2,062 |
| the fourth release | 0.69; 0.67; 0.69 | 5.3; 4.4; 4.6 | 10; 13; 8.1 | 197; 195; 198 | 2,047; 2,029; 2,050 |

### The third release against the second

Checks take about half as long at the median, and in `bulk` three nodes save more events before they refuse any. But near the limit their p99 is longer, except in `pods`.
Below, *this* is the third release, and *the release* the second.

    lately bench --callers SHAPE --checks-per-s RATE --history 20 --warmup 2s --duration 30s --server-cpus 0-5 --client-cpus 6-15 --processes 5

Commit 8590dcd and the release ran in turn, three times each. `bulk` ran at the same time as the other shapes, on the machine's other 16 cores, which lengthens all waits.
The host withheld much CPU time from the release's first round. The last column counts runs in which any call failed.

| | version | check p50, ms | p99, ms | server CPU a check, µs | runs with failures |
| --- | --- | --- | --- | --- | --- |
| `service`, 28,000 | this | 1.0; 0.8; 0.8 | 39; 7.4; 10 | 189; 184; 186 | 1 |
| | the release | 4.9; 1.5; 1.2 | 34; 9.0; 7.7 | 195; 182; 180 | 1 |
| `service`, 32,000 | this | 0.9; 1.1; 1.2 | 21; 28; 32 | 168; 171; 173 | 1 |
| | the release | 3.6; 2.3; 2.1 | 23; 15; 14 | 166; 166; 165 | 0 |
| `pods`, 24,000 | this | 1.3; 1.5; 1.8 | 17; 23; 35 | 200; 201; 207 | 0 |
| | the release | 9.5; 3.3; 4.5 | 139; 78; 127 | 209; 212; 213 | 0 |
| `bulk`, 70,000 | this | 1.2; 1.1; 1.1 | 22; 11; 8.7 | 79; 77; 77 | 0 |
| | the release | 2.9; 1.9; 1.8 | 17; 6.0; 5.4 | 76; 75; 75 | 1 |
| `bulk`, 80,000 | this | 1.2; 1.3; 1.5 | 13; 21; 18 | 70; 70; 71 | 0 |
| | the release | 2.2; 2.0; 2.0 | 12; 11; 6.5 | 67; 69; 69 | 2 |
| `bulk`, 90,000 | this | 1.4; 1.4; 1.4 | 14; 13; 16 | 63; 64; 63 | 0 |
| | the release | 2.7; 2.6; 2.3 | 50; 40; 52 | 59; 62; 63 | 3 |

The clients' CPU for a check was within 7% of the release's in the two quiet rounds. The targets of 1.5 times the release's capacity, and 1.15 times in `bulk`, are missed.
[The journal](event-loops.md) has what is known about the tail. These are from one run each, at about commit 7a0f1ea, with the commands of the sections below:

| | this version | the release |
| --- | --- | --- |
| import beside live traffic, in events a second | 596,000 | 518,000 |
| p99 of acknowledgements in that run | 38 ms | 72 ms |
| 16 callers that wait for each `Record`, in events a second | 8,400 | 5,680 |
| cores at 200 checks a second | 0.40 | 0.58 |

### Capacity

Each system ran in turn, alone on the machine, in steps of 30 s. It had 200,000 accounts with 20 events each, and no TLS.

    lately bench --scenario capacity --callers SHAPE --history 20 --warmup 2s --server-cpus 0-5 --rates RATES

`service` also had `--processes 8`, and `bulk` had `--processes 5`. Valkey 9.1, with three copies and its best shape, held 7,100 checks a second in each of three rounds.
It was not offered more, having failed at 7,600 before, and the multiples are of 7,100. Near their limits all these figures follow the CPU time that the host takes away.

| shape | checks a second, and the runs that held it | times Valkey | target | the first release (`9dbbff6`) |
| --- | --- | --- | --- | --- |
| `service` | 31,000 in two of three; 34,000 in none | 4.4 | 10 times: missed | lacks `save: after` |
| `pods` | 28,000 in two of three; 31,000 in one of three | 3.9 | 6 times: missed | 21,000 in one of three |
| `bulk` | 86,000 in two of six; 92,000 in one of three | 12 | 15 times: missed | 92,000 in two of three; 100,000 in one |
| `save-first` | 19,000 in all three; 23,000 in one of three | 2.7 | none | 23,000 in the one run |

Only the first release's `bulk` is from the same rounds. Its other figures, and the 19,000, are from earlier ones.

| at that load, in the slowest run that held it | check p50 | p99 | ack p99 | server cores | server CPU a check |
| --- | --- | --- | --- | --- | --- |
| `service`, 31,000 | 1.4 ms | 7.8 ms | 41 ms | 5.2 | 166 µs |
| `pods`, 28,000 | 1.2 ms | 5.8 ms | 41 ms | 5.3 | 188 µs |
| `bulk`, 86,000 | 1.9 ms | 6.0 ms | 39 ms | 5.5 | 63 µs |
| `save-first`, 23,000 | 3.6 ms | 7.4 ms | 21 ms | 4.5 | 194 µs |
| Valkey, 7,100 | 1.2 ms | 6.7 ms | 31 ms | 4.1 | 573 µs |

With many clients, the p99 of checks is the limit. It passes 8 ms when the nodes use about 5.3 of their 6 cores, just before writes back up.
Each client sends too rarely for its packets to be merged, so sockets take a quarter of the nodes' CPU
([the profile](cost-of-a-check.md)).

A few busy clients get less than they did from the first release. In `bulk` the limit is CPU, and a node that falls behind refuses events where the first release let them wait.
Each write now also passes the ledger of history, the list of pending events and the list of hot entities.

### Fourteen minutes at node share

A long run lets the 10-minute memory of event IDs fill up and expire, so size a cluster on these figures. There were 1,875,000 accounts with 100 events each.
The first command only loads the history.

    lately bench --size node-share --tls --keep DIR --callers bulk --checks-per-s 1000 --duration 1s
    lately bench --size node-share --tls --keep DIR --processes 3 --checks-per-s 15000 --duration 840s \
        --server-cpus 0-5 --client-cpus 6-15

Each column is one run in the `service` shape. The runs with and without TLS shared the machine and its disk, on separate cores, which lengthens the waits.

| checks a second | 15,000, TLS | 15,000 | 25,000, TLS | 25,000 |
| --- | --- | --- | --- | --- |
| held | **yes** | **yes** | no | no |
| check p50, p99 and p99.9, ms | 0.6, 3.6, 9.5 | 0.5, 3.2, 8.5 | 1.8, 18, 37 | 1.2, 10, 23 |
| slowest check; worst second's p99, ms | 50; 38 | 64; 48 | 98; 72 | 62; 44 |
| seconds whose own p99 passed 8 ms | 25 | 17 | 584 | 312 |
| acknowledgement p99, ms | 33 | 33 | 57 | 51 |
| failed or wrong | none | none | none | none |
| server cores used | 3.8 | 3.5 | 4.9 | 4.7 |
| memory of the three nodes at the end | 16 GB | 16 GB | 22 GB | 22 GB |

**The target of 60,000 checks a second in `bulk` for 14 minutes is missed.** That load was held at node share for 45 s, with a p99 of 5.9 ms and 5.2 cores in use.
In 14 minutes it refused 16% of the events, and the checks' p99 was 15 ms, on a host that withheld 2,700 s of CPU time. From the eleventh minute, when IDs expire and memory stops growing,
the median second's p99 was 5 to 6 ms for checks and 38 to 48 ms for acknowledgements.

### Light loads

| command: `lately bench --callers bulk ...` | target | measured, one run each | the first release |
| --- | --- | --- | --- |
| `--scenario blocking`: 16 callers that wait for each `Record` | as fast as checks that save | 9,260 events a second, beside 7,590 | 826, beside 6,590 |
| the same: one `Record` on an idle cluster, at the median | 5 ms | 1.8 ms | 2.0 ms |
| `--scenario idle --history 5`: 200 checks a second | 0.4 of a core | 0.41, or 0.52 with `--callers service` | 1.71 |
| the same, with no load | | 0.12 of a core | 0.13 |

[Fleet](#on-one-machine) has the figures of 96 nearly idle nodes.

### Import

    lately bench --scenario import --callers bulk --history 5 --checks-per-s 10000 --import-events 6000000 --duration 26s --server-cpus 0-5

| three runs each, in turn; waits are during the import | thousand events a second | check p99, ms | acknowledgement p99, ms |
| --- | --- | --- | --- |
| this version | 475; 424; 454 | 8.1; 7.3; 6.5 | 135; 61; 62 |
| the first release | 458; 551; 619 | 10.8; 8.2; 8.1 | 59; 41; 41 |

The target of a million events a second beside live traffic is missed, and live acknowledgements wait longer than they did. The time includes a first pass over the file,
which the first release didn't make. An overload test ran on other cores.

### Memory and disk

These are for one copy at node share, from the long runs. An account's bytes include its share of cards, devices and merchants.

| what | target | measured |
| --- | --- | --- |
| resident bytes an account after 100 events, loaded and packed, without IDs | 900 | 922 in the median of four loads, and 932 in the worst |
| the part that the engine has allocated | | 836 |
| resident bytes an account after the 15,000 run, with 145 events and not packed | | 1,386 |
| bytes a remembered event | 45 | 44.4 |
| bytes of log an event | 110 | 106 in `service`; 91 in `bulk`, whose entries are larger |
| bytes of checkpoints an event | | 155 |

This run shows a busy node after a day's 576 events for each account, once its IDs expire as fast as they come. It ran once, with all
three nodes and the load on an 8-core AMD EPYC (Zen 5) virtual machine. Tables then left their records at 1 or 2 KiB, which costs about 2% more.

    lately bench --accounts 1000000 --history 576 --callers bulk --checks-per-s 5000 --duration 780s --server-cpus 0-4

| one node | MB | |
| --- | --- | --- |
| entities | 2,100 | 2,100 B an account |
| remembered IDs | 900 | 44.5 B an event |
| the rest | 390 to 430 | 13 to 14% of those two, which misses the target of a tenth |

The rest is mostly the Go heap. It has 160 MB in use, of which 97 MB index the log's tail, and as much again in garbage between collections.
For the first 10 minutes of a shard's traffic, the index of its IDs has room to grow, and they take a few bytes more.
[The speed of the parts](#the-engine) has the engine's bytes at rest.

## Scenarios

This part shows what happens to checks when a bot attacks, writes exceed the capacity, a node fails, or much data expires at once.
Unless it says otherwise, a scenario runs on top of 10,000 checks and 66,667 events a second, on 3 nodes with 2 cores each:

    lately bench --scenario NAME --callers bulk --history 20 --checks-per-s 10000 --duration 25s --server-cpus 0-5

Unless it says otherwise, each figure is from one run on the machines of [performance](#three-nodes), with up to two other scenarios on other cores and the same disk.
Answers were [judged](../docs/benchmarking.md#how-answers-are-judged) throughout, and none was wrong. No request failed unless it says so.
[The journal](one-machine-runs.md#scenarios) has the commits, and the runs that a busy host spoiled.

### Payments in an overload

    lately bench --callers service --server-cpus 0-5 --history 2 --checks-per-s 16000 --check-timeout 10ms --scenario NAME

Each figure here is from one run of 11 to 15 s on a Zen 3. `check-overload` and `new-disk` ran beside another cluster. Shares are of the `--check-capacity` that was given.

| scenario | measured | target |
| --- | --- | --- |
| `surge --check-capacity 26000`: all traffic doubles for 6 s | 143% of the capacity was answered, and 123% in the worst second. Nothing failed from 2 s afterwards | 90% in each second, and normal after 2 s: met |
| `check-overload --check-capacity 28000 --overload-factor 4`, for 6 s | 97% of the capacity was answered, and 43% in the worst second. Then 1 to 6% failed in each of 4 s. The load itself sent 36 ms late at p99 | 90% in each second, and normal after 2 s: missed |
| `bot`: 20,000 checks a second on one card | 0.46% of other checks failed, nearly all in 4 of its 10 seconds | 0.1%: missed |
| `hot-card`: 20,000 events a second on one card | Its neighbours' p99 was 1.5 ms | 8 ms: met |
| `add-node --server-cpus 0-7` | It took 14 s. 0.16% failed, most of them in one second | 0.1%: missed |
| `new-disk` | It took 3.2 s. 16% failed in the second of the kill, 3% in the next, and 0.2% in the third | 0.1%: missed |

Of the sections below, the restart and the edge with IDs full were measured on `18b4357`, and those that name no commit on `063c2de`.

### A bot

Neighbours are the checks that touch a shard of the bot's entities. Their p99 should stay within 8 ms, and for `hot-card` within 1.25 times what it was.
The bot ran for 10 to 12 s (`--bot-after 8s --duration 20s`, or `5s` and `15s`).

| scenario | neighbours' p99 before and with the bot | the first release | |
| --- | --- | --- | --- |
| `hot-card`: 20,000 events a second on one card, each at a new merchant | 1.9 ms; 1.8 ms | 1.4 ms; 1.2 ms | met |
| the same with `--callers service` | 2.4 ms; 4.1 ms | | within 8 ms, but 1.7 times |
| `hot-card --bot-rate 300000`, the median of three runs | 1.7 ms; 5.6 ms | 10 ms, on a busy host; 5.2 ms | within 8 ms, but 3.4 times |
| `card-flood`: 20,000 new cards a second, at one merchant and from one device | 1.9 ms; 2.3 ms | not run | met |

At the raised rate, 280,000 of the bot's events were saved each second, and the rest were refused as `overloaded`. No other entity's event was refused.

### Too many writes

    lately bench --scenario overload --history 0.5 --warmup 1s --bot-after 3s --duration 41s --server-cpus 16 --client-cpus 17-31 --dir /dev/shm FLAGS

A flood of writes lasts 30 s or more, beside ordinary checks and their events. The three nodes share one core, so that the flood can be generated, and their data is in memory. Each cell has three runs.

| | target | 2 clients | 200 clients |
| --- | --- | --- | --- |
| `FLAGS` | | `--callers bulk --checks-per-s 1000 --bot-rate 70000` | `--callers pods --checks-per-s 150 --write-capacity 33000 --duration 38s` |
| capacity, in events a second | | 91,000; 96,000; 110,000 | 33,000, the median of three earlier searches |
| sent, in capacities | 10 | 9.6; 7.7; 7.2 | 10; 10; 10 |
| saved, of the capacity | 90% | 106%; 90%; 90% | 214%; 203%; 185% |
| check p99 before the flood | | 4.1; 6.7; 3.6 ms | 2.5; 4.0; 23 ms |
| check p99 during it | 8 ms | 7.0; **9.0**; 6.8 ms | **28; 44; 18 ms** |
| normal again after | 2 s | 1 s; 1 s; 1 s | 2 s; **not in 5 s**; 1 s |
| ordinary events refused during it | | none; 0.6%; 1.7% | none |

Bold figures miss their target, and no check failed. "Normal" requires the bound of 8 ms. The 200 clients saved twice the capacity that was given, so their flood was about five times what the nodes could save.

### A node fails and returns

The worst second's p99 should stay within 8 ms, or 25 ms if the node is frozen or cut off. Writes should resume within 1 s.

| scenario | worst second's p99 while the node is away | after it returns | longest wait of a write | caught up in | |
| --- | --- | --- | --- | --- | --- |
| `failover`: SIGKILL, the median of three runs | 4.4 ms | 5.2 ms, and 11 in the worst run | 0.59 s | 2.1 s | met in two |
| the same on the first release | 3.4 ms | 1.8 ms | 0.56 s | 1.8 s | |
| the same with `--callers service` | 98 ms | 5.6 ms | 0.65 s | 1.8 s | missed |
| `failover-freeze`: SIGSTOP | 2.8 ms | 2.4 ms | 0.59 s | 1.1 s | met |
| `failover-cut`: no bytes in or out; all traffic crosses proxies | 5.1 ms | 3.8 ms | 0.61 s | 1.1 s | met |
| `failover-planned`: SIGTERM and restart, each node in turn | 4.5 ms in the whole run | | 0.05 s | 1.8 s | met |

The planned restarts caused no election. The `service` run had only four cores for its 200 clients, which sent 5.5 ms late at the p99, so part of its wait may be the load's own.

#### With a timeout of 10 ms

    lately bench --callers service --history 2 --check-timeout 10ms --duration 10s \
        --scenario failover --checks-per-s 7000 --server-cpus 0-2 --client-cpus 3-7

These are the shares of checks that failed, on a 32-core AMD EPYC (Zen 3). Each figure is one run. The aims are 0.5% after the fault, or 0.1% with two cores a node, and 0.1% after the return.

| nodes | checks a second | fault | in the next 2 s | after the return |
| --- | --- | --- | --- | --- |
| 3, of one core | 7,000 | killed | 0.13%; 0.26% | 0.01%; 0.004% |
| | | frozen | 0.25%; **1.2%** | 0.02%; 0.09% |
| 3, of two cores | 12,000 | killed | 0.01%; 0.01% | 0.03%; 0.002% |
| 96, with `--fleet` | 35,000 | one is killed | 0.17%, as with no fault | **0.12% more than with no fault** |

On three nodes, the longest wait of a write is about 0.9 s, since clients send their backlog gradually.

### A restart with 3 GB of log

    lately bench --scenario long-tail-restart --callers bulk --server-cpus 0-23 --checks-per-s 10000 \
        --fill-checks-per-s 90000 --processes 4 --duration 15s

A node with 8 cores and 3.0 GB of log since its last checkpoint was killed. It had caught up 6.2 s after its restart, which misses the target of 5 s
([where the time goes](long-tail.md#the-restart)). The others served meanwhile, with a worst second's p99 of 3.3 ms, and writes resumed in 0.59 s.
With default checkpoints the log's tail is shorter. On another machine, a lone node with such a log was ready after 6.2 to 6.4 s with this version, and 8.0 to 9.0 s with the release, in three runs each.

### The window's edge

`window-edge --edge-after 60s` imports 20 million buckets and set members that leave their 24-hour windows in the same second. A sample of them is asked about throughout.

| in the 130 s from the edge | target | measured | the first release |
| --- | --- | --- | --- |
| worst second's p99 | 8 ms | 4.6 ms | 2.3 ms |
| the busiest second's CPU, against the usual | 1.2 times | 1.16 times | 1.17 times |

Beside other work on the machine, the worst second's p99 was 15 and 7.6 ms in two later runs, and 4.0 ms in one of the first release.
In those runs the IDs of the live events were still filling the memory. With `--edge-after 11m` they were full: the busiest second took 1.07 times the usual CPU, and resident memory rose by 36 MiB of over 10 GB.
The worst second's p99 was 18 ms before the edge and 22 ms after it, on 8 cores shared with the load.

### A stall at high load

A cluster with no CPU to spare is slow to work off what a stall leaves. Until the backlog has gone, checks may time out, and events wait in their clients. An event ends as `overloaded` only if the backlog outlasts its timeout or fills half of `MaxPendingBytes`.
**That can last for more than the 10 s that a failover may take**, so leave a cluster some room.

    lately bench --accounts 2000 --history 5 --checks-per-s 20000 --duration 22s --server-cpus 16-21 --client-cpus 22-31

That load was beyond the three nodes' capacity, with a p99 of 10 to 49 ms. Two of them were then frozen together for 0.6 s, twice, within about 3 s. In three runs at commit 4fe522a,
over 1% of the checks failed in each of 3 to 9 seconds from the first freeze on, and over 1% of the events in 7 to 10 seconds. In one run the last of those came 12 s after the freezes,
and at 21,000 checks a second events were once refused until the run ended. No answer was wrong. The [journal](save-after.md#a-storm-of-redirects) has what was tried.

## A fleet

The aim is 60,000 checks and 400,000 events a second, from 960 clients to 96 nodes, with a check's p99 within 8 ms. It has been measured on one machine and on many. Both carry that load, and both miss 8 ms at it.

### On one machine

**It held 40,000 checks a second for three minutes in three runs of four, and 45,000 in one of two.**

    lately bench --fleet --checks-per-s 40000 --duration 180s

The machine has 32 virtual cores of an AMD Zen 3. The nodes share 20 of them, and the clients and 32 consumers the rest. TLS is on, and there are 6 million accounts with 5 events each.
Each row is one run. No judged answer was wrong. [The journal](fleet-on-one-machine.md) says where the time goes.

| run | checks a second | check p50 | check p99 | busy cores | the machine's CPU a check |
| --- | --- | --- | --- | --- | --- |
| 3 minutes | 40,000 | 2.8 ms | 5.5 ms | 19.7 | 492 µs |
| the same | 40,000 | 2.8 ms | 5.8 ms | 20.1 | 503 µs |
| the same, while the host stole 0.35 of a core | 40,000 | 3.0 ms | 11 ms | 21.0 | 526 µs |
| the same, with `--size full --history 0.5` | 40,000 | 2.9 ms | 6.5 ms | 20.8 | 519 µs |
| 3 minutes | 45,000 | 3.1 ms | 7.4 ms | 22.2 | 494 µs |
| the same | 45,000 | 3.1 ms | 13 ms | 22.5 | 501 µs |
| the best of four short runs, with `--history 0.5` | 60,000 | 3.8 ms | 11 ms | 25.8 | 430 µs |
| 20 s, with `--bind=false` | 30,000 | 2.9 ms | 7.0 ms | 24.6 | 819 µs |
| 10 s, nearly idle | 500 | 0.7 ms | 1.3 ms | 5.6, of which the nodes take 4.4 | |

Where several nodes share a machine, bind each to a core, and keep the cores under 70% busy. A node that has to wait for its core polls its sockets every 2 ms, which saves CPU and adds to each check's wait.

| `--scenario` | checks a second | what callers saw |
| --- | --- | --- |
| `stall`: the whole machine stops for 2 s | 40,000 | Normal 4 s later. 29,000 checks outlasted their 2 s. |
| the same, on a busy host | 45,000 | The backlog was gone 5 s later, and the p99 then stayed at 7 to 30 ms. 47,000 checks outlasted their 2 s, and 31,000 events were refused. |
| `cold-start`: all clients start at once | 40,000 | Normal after 5 s. 406 checks outlasted their 2 s. |
| the same | 45,000 | Normal after 6 s. 916 checks outlasted their 2 s, and 2,288 events were refused. |
| `failover`, with a timeout of 10 ms and `--history 0.5` | 35,000 | 0.17% of checks failed, before the kill as in the 2 s after it. In the worst second of the node's return, 1.1% did. |
| `failover-zone`, with 50 ms and `--history 0.5` | 22,000 | 12% of checks failed in the 2 s after 32 nodes froze. **When they returned, nearly all failed for 5 s,** while clients made thousands of TLS handshakes. |

### On separate machines

These runs sent checks over TCP. [Later ones](fleet-on-separate-machines.md) used datagrams.

**96 four-core machines carry the full load, 60,000 checks and 404,000 events a second from 960 clients, but miss 8 ms.** On those machines a program that only sends the same packets misses it too.
So the figures say more about the cost of a packet there than about a data centre, where Lately has not been measured. No judged answer that said it was complete was wrong.
[The journal](fleet-with-many-callers.md) has the experiments behind these figures.

The machines are shared AMD EPYC virtual machines in three zones, with one node on each. Their network runs through tunnels in user space, on each machine's own cores.
A node's machine is saturated at about 5,500 packets a second for each of its cores, and sooner when its host is busy.

Each figure is from one run, with TLS on. Packets are those that the median node sent and received. Each load machine runs these commands ([benchmarking](../docs/benchmarking.md)):

    F="--addr ADDR --size full --nodes 96 --worker I/N --ledger FILE"
    lately bench load  $F --seed 1 --start-at TIME --history 3
    lately bench drive $F --seed 2 --start-at TIME --callers service --checks-per-s 60000 --warmup 30s --ramp 25s --duration 90s --out RESULT
    lately bench merge RESULT...

### 96 machines

These runs are from commit 8590dcd, in the `service` shape, with the full population in 384 shards and 32 eight-core load machines. The *floor* is a program that sends the packets of a design and
burns a quarter of a core in place of its work. It ran for 15 s on the same machines, just after the first row.

| | check p50 | check p99 | the median load machine's p99 | a node's packets a second | server CPU a check |
| --- | --- | --- | --- | --- | --- |
| Lately, for 90 s | 5.4 ms | 45 ms | 27 ms | 10,500 | 575 µs |
| the floor, with Lately's pattern of packets | 3.8 ms | 25 ms | 15 ms | 10,100 | |
| the floor, with batches that take two hops | 3.5 ms | 24 ms | 13 ms | 10,400 | |

Nothing failed in that run. The p99 of acknowledgements was 934 ms for the events of checks, and 127 ms for the others, where [the aim](../docs/guarantees-in-detail.md#how-soon-a-write-is-acknowledged) is 100.
Primaries were handed over 378 times without a fault. A run of 15 minutes has been made only with the second release.

| at the full load | the worst second's p99 | back to the usual after | checks that failed | events that failed as `unavailable` |
| --- | --- | --- | --- | --- |
| all 960 clients start at once | 524 ms | 2 s | none | 3 |
| a zone of 32 machines is cut off for 15 s | 737 ms | 2 s | none | 162 |

The checks had a timeout of 2 s. After the zone returned, the seconds' p99 stayed at 32 to 49 ms for the 18 s that were left, where it had been about 28.

### Figures of the second release

The rest of this part was measured on `063c2de` and the commits before it, whose nodes sent and received 18,000 packets a second at the full load. *Bare* is the p99 of a plain TCP echo to four nodes during the run.
Two cores a node were then too few for the `service` shape: over 8% of the checks failed. In `bulk` they carried the full load with a p99 of 30 ms.

#### 24 machines

At commit d618cfc, 24 two-core machines of a faster kind ran for 12 to 20 s each, with 5 events of history. Their share of the full load is 15,000 checks a second, and their idle round trip had a p99 of 1.9 to 4.7 ms.

| callers | checks a second | check p99 | acknowledgement p99 |
| --- | --- | --- | --- |
| service, 240 clients | 15,000 | 3.5 ms | 43 ms |
| pods, 240 clients | 7,500 | 3.5 and 4.0 ms | 42 ms |
| pods, 240 clients | 15,000 | 7.9 ms | 43 ms |
| bulk | 15,000 | 2.7 ms | 42 ms |
| bulk | 30,000 | 3.7 ms | 41 ms |

On the slower kind that the rest of this part used, the first row's p99 ranged from 7 to 24 ms.

#### A slow node and a dead one

Twelve four-core machines at commit 214bb55 served 3,750 checks a second, beside a bot that sent one card 20,000 events a second. No request failed. The table gives the check p99 of the worst second,
for which the target is 8 ms.

| | bulk | service, 120 clients |
| --- | --- | --- |
| before any fault | 6.9 ms | 10 ms |
| 8 ms is added to all that one node sends, for 15 s | 8.7 ms | 13 ms |
| a machine loses power | 9.2 ms | 524 ms |
| it returns 6 s later | 7.6 ms | 11 ms |

The slow node had handed its primaries over after two seconds. At that commit a check that saves after waited for the election when its primary died, as one with
[`primary_only`](../docs/saving-after.md#who-answers) does.

#### Growing and shrinking

One cluster of two-core machines, at commit 6395bbb with the fix of 47a21f0, went from 3 nodes to 96 and back under 1,875 `bulk` checks a second. It had 1,875,000 accounts in 384 shards. No request failed, and there was no election.
`lately status` was asked every second, and said `moving` during the changes in all but one answer, which was `degraded`. **Checks left the 8 ms bound while copies moved**, and so did the bare round trip.

| change | copies moved for | the worst second's check p99 | and its worst bare p99 |
| --- | --- | --- | --- |
| 3 to 12 | 20 s | 46 ms | 34 ms |
| to 48 | 4 s | 53 ms | 41 ms |
| to 96 | 2 s | 27 ms | 30 ms |
| to 48 | 2 s | 37 ms | 39 ms |
| to 12 | 9 s | 42 ms | 27 ms |
| to 3 | 40 s | 48 ms | 27 ms |

![from 3 machines to 96 and back](fleet-growing.svg)

#### A thousand machines

At commit c81a5a5, 600 one-core machines each ran a node, and 399 more each ran a `bulk` client with `--gather 500ms`, or timed round trips. The client that judged had 8 cores.
`lately init` made 2,400 shards in 10 s. The full load, on the full population without history, ran for 140 s. A zone of 200 machines was cut off for part of that time, and then ten machines lost power.

**None of 1.5 million judged answers was wrong, but the machines were saturated**: the bare round trip had a median of 26 ms and a p99 of 94.

| period | check p50 | check p99 | checks that failed | events that failed |
| --- | --- | --- | --- | --- |
| the 22 s before the cut | 88 ms | 1.2 s | 0.3% | 2.2% |
| the 85 s in which the cut was made and then healed, machine by machine | 213 ms | failed | 14% | 13% |
| the next 9 s | 98 ms | 1.5 s | 0.5% | 1.1% |
| the 7 s after the ten machines were lost | 147 ms | failed | 1.5% | 4.1% |

When `lately status` was next asked, under three minutes after the loss, every shard served with all its copies. `scripts/many-nodes` runs 1,000 nodes on one machine.

## The speed of the parts

These figures are for single parts of Lately. [Performance](#three-nodes) has those of a whole cluster.

### The engine

These are for the engine alone, on one core of a shared AMD EPYC virtual machine, where one binary's times vary twofold from
run to run. Sizes don't vary.

#### Against the second release

`enginebench` records a node of 192 shards whose IDs are full and expiring. Two builds then replay the traffic that follows, in short turns
on one core, so their ratio repeats to about 2%. Recording takes six minutes on four cores.

    go build -pgo=cmd/lately/default.pgo -o new ./internal/proof/enginebench
    ./new record -rules 2 /tmp/share
    ./new compare -core 3 ./old=/tmp/share ./new=/tmp/share

`old` is the same folder, built in a checkout of `063c2de` without the last argument of `Overlay.Add`. Each figure is the time against that
release's, from one run on an 8-core Zen 5 virtual machine, in which each build replayed its own recording. The target of 0.7 is missed.
[The journal](engine-misses.md) has each change's share.

| | `tallowmere` | `api` | `game` |
| --- | --- | --- | --- |
| accounts; events a second | 1,875,000; 66,667 | 625,000; 30,000 | 625,000; 30,000 |
| an update | 0.80 | 0.84 | 0.79 |
| a check's questions | 0.80 | 0.87 | 0.84 |
| the same with the check's own event | 0.78 | 0.95 | 0.79 |

After a day's 576 events, an account takes 1,961 resident bytes once the sweep has packed the pool, where it took 2,038
(`record -accounts 150000 -history 576 -live 0s -trace 0s`). That misses the target of 1,900. About 140 of them are notes of the import that loaded it.

#### Whole scenarios

These figures are those of the second release's engine. Each benchmark takes a few minutes:

    go test ./internal/engine -run '^$' -benchtime 1x -bench Workload/tallowmere

`Workload` imports 100 events for each of 200,000 accounts into 192 shards and sweeps, then applies a minute of 66,667
events a second, in entries of 10 ms. It asks its queries one at a time. Tallowmere ran twice, and shows the worse; all
else ran once.

| | `tallowmere` | `game` | `api` |
| --- | --- | --- | --- |
| an update, with its ID | 371 ns | 770 ns | 795 ns |
| an imported update, without | 292 ns | 365 ns | 492 ns |
| a check's questions | 3.1 µs | 2.9 µs | 2.8 µs |
| encoding an event, in the client | 0.46 µs | 0.69 µs | 0.80 µs |
| the pool's resident bytes an account: swept; before the sweep | 912; 1,059 | 2,233; 2,926 | 2,192; 2,988 |
| bytes a remembered event | 45.6 | 39.1 | 39.3 |
| command bytes an event | 92.3 | 72.2 | 212.9 |
| writing a snapshot | 2.5 GB/s | 3.5 GB/s | 2.8 GB/s |
| loading it into fresh memory | 0.83 GB/s | 1.5 GB/s | 1.1 GB/s |

| benchmark and flags | result |
| --- | --- |
| `Workload/tallowmere -rate 400000 -seconds 20` | 396 ns an update, 89.0 command bytes and 45.4 remembered bytes an event |
| `Workload/tallowmere` with `-history 5 -rate 200000 -seconds 20`, at 200,000 and 2,000,000 accounts | 382 and 555 ns an update; 2.3 and 4.0 µs a check |
| `SetSize`: one set of 16,000 or 16 million members | 501 and 626 ns an update |
| `HotCard/16000000`: 20,000 events a second, each with a new merchant | 9.3 bytes a member; 2.7 µs an event; 1.0 µs for four questions; a snapshot under that load takes 255 ms in slices with a p99 of 386 µs, and 16 KiB of extra memory |
| `WindowEdge`: 20 million buckets, members and IDs expire at once | the entries that expire them take 52 µs; the sweep takes 0.85 s in slices with a p99 of 107 µs, and 416 MiB become 4 |

On this machine the kernel takes up to 5 ms to supply a fresh huge page. The engine asks for one ahead of need, with no
lock held, so that it is an acknowledgement that waits and not a read. A node that answers checks on a single core [takes small pages](fresh-memory.md) instead.

### The Kafka consumer

Both figures are from single runs on virtual cores of an AMD EPYC that other work shared.

One consumer on one thread catches up at 408,000 JSON events, or 227,000 in Avro, for each second of its CPU time. The events are
payments of nine fields and four entities, from 16 partitions to 192 shards. With every core of the machine in use, four runs gave 159,000 to
239,000 JSON events.

    go test ./internal/proof/e2e -run - -bench Consumer -benchtime 2000000x

The nodes spend about as much on an event from a topic as on one from a client. In the benchmark's [service shape](../docs/benchmarking.md), three
nodes on three cores took 28,000 checks and 188,000 events a second, for 10 seconds:

| The events that no check brings come | Check p99 | The nodes' CPU for each check |
| --- | --- | --- |
| from the benchmark's own clients | 5.3 ms | 91 µs |
| through a topic and two consumers | 5.8 ms | 93 µs |

    go build -o bin/ ./cmd/lately ./benchmarks/kafka
    taskset -c 3-11 bin/kafka --binary bin/lately --target lately,kafka --server-cpus 0-2 \
        --scenario capacity --rates 10000,16000,22000,28000 --duration 10s

The highest rate that each holds has not been measured. A stream that is over 5 seconds behind has the priority of an import, and `--outage`
makes the benchmark pause its consumers, to show what catching up costs the checks.

### Named checks through a gateway

    lately bench --target named --accounts 20000 --history 50 --scenario capacity --rates 15000,19000,23000 \
        --duration 5s --server-cpus 0-5 --client-cpus 7-19

At 23,000 checks a second, a check and its events took 211 µs of CPU, 53% of it in the gateway. That allows at most 4,700 checks a second
for each core, and the aim was 7,724. This is one run on the same shared machine, where no step held a p99 of 8 ms.
A named check costs [about as much](named-checks.md#speed) as its questions do.

### A check of 40 values

This compares Tallowmere's check with one of 40 values, at 14,000 checks a second on three nodes. It is one run of each on a quiet Zen 3 machine.

    lately bench --target lately,features --callers service --checks-per-s 14000 --history 20 --warmup 2s --duration 10s --server-cpus 0-5 --client-cpus 6-15 --processes 5

| values | p50, ms | p99, ms | p99.9, ms | worst second's p99, ms | server CPU a check, µs | callers' CPU a check, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 0.51 | 1.6 | 3.3 | 1.9 | 226 | 266 |
| 40 | 0.99 | 4.4 | 12 | 10 | 303 | 346 |

### The Python and Java clients

Each call ran the twelve-value check with `"save": "no"` through a gateway on loopback, and got 50 items back. The
programs are `tests/timing.py` and `Timing.java`. The figures are from one run, with the cluster and the gateway on 6 cores
of an AMD EPYC virtual machine, and the client on 6 more. Other work kept its remaining cores busy.

| client | callers | checks/s | p50 | p99 | the client's CPU for a check |
| --- | --- | --- | --- | --- | --- |
| Python 3.11, blocking | 1 | 1,517 | 0.60 ms | 2.1 ms | 316 µs |
| Java 17 | 1 | 1,657 | 0.59 ms | 0.96 ms | 407 µs |
| Java 17 | 16 | 22,861 | 0.64 ms | 1.6 ms | 179 µs |

A check of 40 values with a second hop took one caller 0.17 ms through Go, 0.35 through Java and 0.60 through Python, at the median. That is one run of
`experiments/features/interfaces.sh`, with everything on two cores of such a machine. Through asyncio it took 0.69 ms and 349 µs of CPU, and with 16 callers at once 4.6 ms and 234 µs.
Those are the medians of five runs of `tests/timing.py`, whose worst were about a quarter higher.

### Growing and shrinking on one machine

`scripts/grow-and-shrink` takes one cluster through these sizes under checked traffic, with TLS on. These figures are from
`GOMAXPROCS=2 RATE=500 WARM_UP=10 DURATION=200s`, with 384 shards and 200,000 accounts, all nodes and the load on 16 cores of one AMD EPYC
virtual machine, and the data in `/dev/shm`.

| nodes | seconds to settle | copies a node | peers a node, the catalog's included |
| --- | --- | --- | --- |
| 3 to 6 | 13 | 188-196 | 4-5 |
| to 12 | 8 | 94-98 | 8-9 |
| to 24 | 7 | 47-49 | 8-12 |
| to 48 | 7 | 23-25 | 6-12 |
| to 96 | 12 | 12 | 6-13 |
| to 48 | 16 | 24 | 7-13 |
| to 12 | 14 | 95-97 | 6-9 |
| to 3 | 18 | 384 | 2 |

No check failed, and none of the 55,241 judged answers was wrong. The check p99 was 152 ms, with up to six nodes to a core, so this run
doesn't show what moves cost; [the fleet](#a-fleet) has that. On 4 cores the larger sizes starve: answers stayed right, but about 5% of checks timed out.
