# The bad day: a yardstick for troubles

**Decision.** `lately bench --scenario bad-day` builds its own hosts from network namespaces. One router process carries all their packets, and delays them in the rings in which the kernel has left them.
A seccomp filter slows the nodes' fsyncs. The load obeys orders, since no trouble's length is known in advance. Bare packets run beside the checks all day. The nodes have no switch for any of it.
[The manual](../docs/benchmarking.md#the-bad-day) defines the scenario, and has [the figures](../docs/scenarios.md#the-bad-day).

## The problem

Each earlier scenario had one fault, a quiet loopback, and figures of its own. None had loss or delay, and most had a timeout of 2 s. Throwaway rigs then showed that the release was fast only while nothing was wrong:

| measured on throwaway prototypes, at a680ff8b | |
| --- | --- |
| 0.1% of packets lost, 15 nodes, timeout 2 s | the p99 went from 1.8 to 68 ms |
| a node returns, joins or gets a new disk, at 60% of the capacity | up to 57% of one second's checks failed |
| a timeout of 10 ms in a busy fleet | 32% of checks failed, where 5.5% had to |
| a bot of 20,000 checks a second | up to 3% of other checks failed, and 22% were flagged |

The benchmark couldn't have shown the last figure, since it never read `may_miss_concurrent`. One number was needed, which a fix for one trouble can't improve at the cost of another.

## Delay and loss

The kernel at hand has neither netem nor fq, so a program has to hold the packets. These were ruled out by reading:

| option | why not |
| --- | --- |
| the TCP proxies of `lately verify` | They carry no datagrams, and can't lose a packet. |
| a router between tun devices, as in the throwaway rig | It makes two system calls for each packet, and spins, since a tun device doesn't say when a packet came. |
| a switch in the product | An earlier release couldn't be measured. |

A packet socket's ring gets each packet without a system call, with the time at which it was sent. So the ring is the delay line: a router wakes on a tick, and sends what is due with one `sendmmsg`. It also knows how late each packet left.
Hosts send no segment over 1,500 bytes, or one drop would lose 64 KB. They use no ARP, whose lost packets would stall a link for a second.

**Where the routers run mattered more than how they work.** These are two rounds in turn on a Zen 3, with six nodes, 21,200 checks a second and no trouble, for 14 s. Each cell has both rounds.

| layout | good, % | cores stolen | routers' cores | router late at p99, ms | load sent late at p99, ms |
| --- | --- | --- | --- | --- | --- |
| one process with six threads on the load's CPUs, by sender, ticks of 100 µs | 98.35; 99.30 | 0.7; 1.5 | 3.4; 3.4 | 0.98; 1.44 | 1.12; 1.38 |
| one for each receiver, on that host's own CPUs, ticks of 200 µs | 96.37; 86.50 | 0.2; 2.6 | 3.4; 3.4 | 0.41; 1.28 | 0.46; 1.44 |
| the same, with the nodes' routers on six CPUs apart | 98.69; 99.60 | 2.2; 0.2 | 3.4; 3.4 | 1.76; 0.44 | 1.28; 0.66 |
| on three CPUs apart, which leaves the load 15 | 99.885; 99.995 | 0.9; 0.02 | 3.3; 3.1 | 0.75; 0.39 | 0.78; 0.37 |

Stolen time differs between the cells, so only the second row's loss is sure: it was worst even with little stolen. The first layout is commit a2fd0161.
The last was the default until checks took more packets. It is now the third ([why](#the-rig)).

- **Wrong guess: a packet costs 4 µs.** By a fit of two runs it costs about 8 µs on that machine, with the receiver's stack and its wake-up, and a tick about 20 µs.
- **Wrong guess: a node should receive on its own cores,** as it does with a network card. That would have freed the load's CPUs. But 5,000 ticks a second take a tenth of a core, in the midst of checks. The slice still has this layout on 32 CPUs, for lack of others.
- **A router stalled for 12 to 19 ms at each request.** Its goroutine for requests made a blocking read, and so kept the process's only Go processor until the runtime's monitor took it away. Reading through the poller took the p99.9 of its lateness to 0.3 ms. Load processes with one thread had the same flaw.
- **Real-time routers can starve a crowded machine.** Five tiny runs at once, on six cores that other programs used too, left their nodes and loads seconds behind for twelve minutes. Why ordinary threads got so little wasn't traced. A run with `--shorten` now has ordinary priorities.

## Slow fsyncs

The throwaway rig used `strace`, which is one more program, and traces a node that the scenario also stops and kills. A FUSE mount would slow reads and writes too. A seccomp filter hands only `fsync` and `fdatasync` to the runner, which sleeps and lets them go on.
It holds a call for 2.2 ms at the median.

## Choices where the definition is silent

| question | choice | why, and what it costs |
| --- | --- | --- |
| When do bare packets run? | All day, at a real-time priority | A sample beforehand would miss the day's own stalls. At an ordinary priority, a node that hogged its core would lower its own target. |
| When is the cluster whole? | When the status is healthy and balanced, and under 1% of answers are flagged, for at most 45 s more | In a trial, the flags of a lost zone made 81% of the next trouble's checks bad. |
| Who dies with a zone? | Its load processes, by SIGKILL, after they have written their results | Its consumers die too, and nobody sends their events later. So the survivors have two thirds of the writes and no backlog, which is easier than with a real stream. |
| Who judges? | Load process 0, which is never in the lost zone | It alone sends the followed entities' events. So no killed caller's event is judged, nor the sale's merchant. |
| How many consumers has the small size? | Three, where the workload says two | Each load process needs one, and each zone needs a load process. |
| How much history has the slice? | Five events an account, as with `--fleet` | A hundred would take over half of the twelve minutes to load. |
| Where does the fill's file come from? | The runner draws the day's events again from the seed | A fill refuses files that lack a saved event. The tools run at the lowest priority, so that they don't delay the load. |
| Who reads the new value? | Only the runner, once, as a lower bound | The load keeps its twelve questions. |

## A first reading of a680ff8b

These are a680ff8b's three whole days in [the manual of that time](figures-before-the-last-set.md#the-bad-day-of-a8b2b5d4). They had the benchmark of commit ef96e2bd. The patch also has its later guards. Nothing here was profiled, so each cause is a reading of the rows and of the guarantees. **Most bad checks were answered in time, but flagged.**

| trouble | lasted, s | flagged, % | unanswered, % | late, % | reading |
| --- | --- | --- | --- | --- | --- |
| `lost-zone` | 43 to 65 | 49 to 85 | 0.5 to 1.7 | 0.1 | In the one run whose seconds were read, 79% of checks were bad for exactly 40 s. A third of the shards wait that long for the dead senders' roll call, and a check touches four shards: 1 - (2/3)⁴ is 80%. This row is over a third of the day's bad checks, and its worst ten seconds. |
| `sale` | 24 to 26 | 32 to 39 | 0.5 to 7 | 0.2 | The sale is a third of all checks, so it seems that each of them is flagged, as if its merchant were a bot's key. The nodes used 8 of their 12 cores. |
| `slow-machine` | 32 | 3 | 12 to 13 | 2.2 | It hardly improves in its 30 s, also in the run with 28 handovers. |
| `new-disk` | 12 to 25 | 4 to 14 | 5 to 10 | 3 | It is bad until the copies have arrived. |
| `kill`, `cut`, `freeze` | 19 to 22 | 3 | 0.7 to 3.4 | 0.4 to 1 | The worst second has about half of its checks bad, which is the share that touches one node of six. The return costs up to a third of another second. |
| `bot` | 83 | 1.3 to 2.3 | 0.3 to 0.9 | 0.4 to 0.9 | It moved primaries 110 to 121 times. All the bots' events were saved. |
| `none` | 20 | up to 0.2 | up to 0.6 | up to 0.2 | There were 3 to 5 handovers with no trouble. The worst run had 0.7 cores stolen in this row. |

## The next release

Commit 552cce72 ran the same three seeds at the same load, two of them without `new-feature`. Its days had 89.6, 89.3 and 90.6% good, and 65.6, 59.0 and 66.5% in their worst ten seconds, with 0.02 to 0.13 cores stolen. So the whole day gained about three points, and all of that comes from two rows.
**Most bad checks are now unanswered or late, and no longer flagged.** Between 5.5 and 6.5% of all checks failed. Nothing was profiled, and one run for each seed can't settle a difference of a point or two.

| trouble | against a680ff8b | lasted, s | flagged, % | unanswered, % | late, % | reading |
| --- | --- | --- | --- | --- | --- | --- |
| `lost-zone` | far better | 27 to 29 | 2 to 5 | 3 to 10 | 2.5 to 2.8 | The 40 s of flags are gone with the roll call. One run still had a second with under 1% good. |
| `sale` | far better | 22 | 0.2 to 0.9 | 2 to 6 | 4 to 11 | Its checks are no longer flagged. |
| `growth` | 9 to 16 points worse | 28 to 39 | 0.4 to 1 | 6 to 9 | 5 to 8 | No machine fails in this row. |
| `bad-link` | 8 to 13 points worse | 32 | 0.6 to 4 | 5 to 7 | 2.7 to 3.5 | Every answer now waits for a confirmation between nodes, which loss can delay. That cause is a guess. |
| `new-feature` | 8 points worse, in one run | 38 | 0.9 | 5.5 | 5.3 | |
| `slow-machine` | 2 to 12 points worse | 32 to 33 | 2 to 9 | 15 to 18 | 2.2 to 2.8 | It is the worst row in two of the runs. |
| `kill`, `freeze` | 1 to 7 points worse | 20 to 45 | 1.4 to 8 | 1.4 to 5 | 1.2 to 3.4 | The worst second has 21 to 66% good. |
| `bot` | about a point worse | 83 | 0.1 to 0.2 | 0.6 to 1.7 | 1.6 to 2.9 | Fewer checks are flagged, and more are slow. All the bots' events were saved. |
| `none` | 0.7 to 2.6 points worse | 20 | up to 0.2 | 0.3 to 0.8 | 0.5 to 1.8 | It misses the day's target with no trouble. This row had 0.11, 0.96 and 0.18 cores stolen, the most in its worst run. |
| `new-disk`, `cut`, `rolling-restart` | better in one run, worse in two | | | | | |

Its rows had these shares of good checks: `new-disk` 83.6/82.4/75.7, `sale` 92.6/81.8/93.2, `lost-zone` 91.8/82.1/89.7, `rolling-restart` 97.5/95.9/96.1, `freeze` 89.4/93.0/91.1, `kill` 89.1/94.9/91.9, `growth` 88.4/82.1/84.2, `cut` 91.3/94.8/96.3, `bot` 95.2/95.5/97.7, `new-feature` 88.4, `bad-link` 90.6/89.4/85.5, `slow-machine` 70.5/79.9/78.8, `none` 98.39/97.39/99.13.

The median check took 4.5 ms of the 8 allowed. [The tail](the-tail.md#what-it-costs) adds a trip between zones, and CPU, so the same load probably leaves less room for any trouble.

## Tracing at the real size

Each trouble was then worked on by itself, mostly on six nodes of one core at 8,000 checks a second, where most rows reached 97 to 99.8%. **That size hid what matters most at the real one.** A node of one core has one loop, and was 57% busy.
A node of two cores has two loops, and is 68% busy with no trouble.

[A patch](../experiments/tracing-bad-checks.patch) logs each bad check beside the nodes' long turns, collections and handovers. It ran twelve short days of commits b12f2f9c and c114712e on two Zen 3 machines, at 21,200 checks a second,
with 10 or 20 events of history and troubles of a fifth to a half of their length. Each figure below is of one run, and the hosts stole 0 to 4 cores. So they show causes, and don't rank small gains.

### The rig

| the nodes' routers have | `none`: good %, cores stolen | `sale`: good %, cores stolen | routers late at p99.9 in the sale, ms | bare packets' p50, ms |
| --- | --- | --- | --- | --- |
| three CPUs | 77.4, 4.1 | 56.3, 1.7 | 5.6 | 2.3 |
| **six** | 99.1, 0.3 | 87.8, 0.5 | 2.9 | 1.9 |

Stolen time spoils that pair, and it was not repeated. The reason for the change is a sum: a check now takes about 14 packets, of which most go to nodes. At 8 µs a packet and 20 µs a tick, the sale needs nearly all of three CPUs.
So each node's router now has a CPU where there are enough, and the load has 12, of which it uses 5 to 8. **The rig was at most a part of the limit:** with six CPUs and nothing stolen, the sale still had only 94.5 and 94.7% good.

**A fresh virtual machine is slower than a used one.** Its host supplies each page at its first use. On both machines the first runs were the worst. On the second, a program wrote to 112 GiB after the third run:

| bad checks | before | after |
| --- | --- | --- |
| `kill`, with nothing stolen in either | 4,600 | 1,900 |
| `new-disk`, likewise | 53,000, of which 30,000 were flags that have since been narrowed | 12,700 |
| `sale`, in two runs each, one of them with small pages; the first two had 0.1 and 0.3 cores stolen | 95,000; 44,000 | 14,000; 14,000 |

The manual's runs therefore write to the memory first, for both releases. A quieter host may explain a part of that difference.

### What bad checks waited behind

In most rows, over nine tenths of the bad checks came in bursts, of five or more in 20 ms. So single lost packets are no longer the cost.

- **Wrong guess: a loop takes a huge page.** With no trouble, one node had a burst about every 1.06 s, which looked like its pool's growth. But timed, all such faults of over 2 ms took 11 ms in two runs, and small pages alone changed nothing: 94.7% against 94.5% in the sale.
- **Wrong guess: a return costs its TLS handshakes.** Only the zone's return showed clients that sent late. A node's return cost 1,000 to 6,000 checks, and most of the long turns were on its *peers*, which send it their logs while they still bear its load.
- **Most bursts have turns of over 5 ms,** mostly while the other loop goes on stepping the host. In `new-disk`, each of the peers spent 0.1 to 1 s in such turns. A loop keeps the socket that it has claimed, so half of the node's clients wait with it.
- **Those turns are not work.** Three Xeon nodes of two cores ran `kill` and `sale` at 10,600 checks a second, with 1 to 1.7 cores stolen. The table has the steps of their turns that took over 3 ms, by what had happened to the loop since its turn began.

| the loop | steps | their time, s |
| --- | --- | --- |
| had moved to another thread, as after Go's preemption or a wait for a lock | 1,542 | 7.6 |
| had been preempted by the kernel | 1,256 | 5.5 |
| had slept | 357 | 1.6 |
| had only run | 26 | 0.1 |

A turn's time also counts what the host stole, and which thread took the core wasn't recorded. [An earlier study](long-turns.md) found the same causes at half that load, where they were rare.

## Before pacing and bound loops

These are three days of commit 9495c129, by [the manual's method](figures-before-the-last-set.md#the-bad-day-of-a8b2b5d4). [The next section](#where-the-bad-checks-go) has their shares of good checks. A day of 9 million checks may have 9,000 bad ones, and **ten of the thirteen rows each had more than that in at least two runs.**
Bare packets lost at most 0.002%, so the machine allows the target. Of the bad checks, 43 to 54% were unanswered, 33 to 54% late, and 4 to 13% flagged.

The floors are estimates. A failure takes 4 ms to notice and 3.4 to elect, in which half of the checks meet the node. A slow node needs one stall or a few losses, a schema change a commit and two round trips, and planned work nothing.
These days weren't traced, so the readings rest on their counters and on the short runs above.

| trouble | lasted, s | bad checks, thousands | floor | reading |
| --- | --- | --- | --- | --- |
| `new-disk` | 33; 27; 15 | 362; 180; 50 | 0.08 | Five nodes bear the load, and four of them write and send 96 copies. They fall behind for seconds, and then hold checks back. There were 46 to 253 handovers, where 32 are needed, and the worst run had the most. |
| `sale` | 22; 22; 22 | 83; 120; 54 | 0 | The nodes use 9.8 of 12 cores, and by calculation the merchant's primary has half as many queries again as the others. No more than 17 primaries moved, and in two runs none. |
| `growth` | 50; 51; 85 | 21; 40; 65 | 0 | Copies again, at the full number of nodes. The run with most handovers, 290, took 85 s. |
| `lost-zone` | 31; 30; 27 | 33; 76; 17 | 0.13 | Four nodes bear two thirds of the load, and then serve the return of two nodes and 67 clients. The second run also had 8% flagged, which wasn't traced. |
| `bot` | 83; 83; 83 | 37; 42; 36 | 0 | Four fifths were only late. The nodes use 9.2 cores, and 90 to 143 primaries moved. |
| `new-feature` | 45; 232; 213 | 36; 20; 18 | 0.4 | Two changes of the schema, and applying the fill. Two of the runs never reached the sending. |
| `freeze` | 20; 20; 22 | 33; 13; 13 | 0.08 | The return, as for `kill`. |
| `kill` | 22; 24; 21 | 20; 17; 13 | 0.08 | In the traces, a failover cost 300 to 1,300. The return cost several times that, after an absence of only 5 s. |
| `rolling-restart` | 16; 13; 13 | 34; 4.1; 9.0 | 0 | Two absences and two returns. |
| `cut` | 20; 20; 20 | 15; 16; 3.8 | 0.08 | As for `kill`. |
| `bad-link` | 32; 32; 32 | 7.1; 3.8; 3.6 | 0.1 | In the trace, 280 came before the handover. The rest were short bursts on five busier nodes. |
| `slow-machine` | 32; 32; 32 | 4.3; 4.2; 4.1 | 0.3 | In the trace, 760 came in the three stalls before the verdict, and the rest as for `bad-link`. |
| `none` | 20; 20; 20 | 0.3; 0.2; 0.3 | 0 | Mostly late. It meets the target. |
| **all** | 426; 606; 605 | **686; 536; 289** | 1.3 | |

**The rows that needed a protocol are the best ones now.** A slow machine and a bad link cost about 4,000 checks each, where at 552cce72 they cost 60,000 to 200,000. What is left seems to be nearly all one thing: nodes that are short of CPU for a while.

### What stood in the way

- **A check costs too much for this load.** With no trouble the nodes use 8.4 of their 12 cores, or 395 µs a check, where a680ff8b used 6.5. Confirming and passing answers came in between. The bot's row, at 9.2 cores, has 2% of its checks bad,
  and the sale, at 9.8, has 8 to 18%. With one node of six away, its four peers in other zones each lead a quarter more. In one profile of the sale, the kernel had 43% of the busy time, and no function of ours over 3%. So the cure is fewer packets, and no hot spot.
- **Two loops lose their cores long before the cores are full** ([above](#what-bad-checks-waited-behind)). A loop that waits keeps its socket, and the kernel at hand ticks every 4 ms. The next step is to record which thread takes the core, and then to try
  a socket that the other loop may take over. Binding loops to cores [didn't help](collections.md) under an earlier tail, and wasn't tried again.
- **Bulk work yields its core, but isn't slowed by what checks suffer.** It backs off only at 95% of the process's cores, and checks already fail at 77%.
  A pace that follows the answers' own tail, as [a bot's limit](holding-a-bot-back.md) does, would trade a longer rebuild for the day's largest row. It [was built later](pacing-by-late-answers.md).
- **An overloaded node is taken for a slow one.** In two traced runs of `new-disk`, a sender of copies was judged slow, and gave its primaries to peers that were as busy.
- **Collections alone would miss the target.** Each [costs 200 to 700 checks](bulk-work.md), and at one a minute, six nodes have 40 in a day.

## Where the bad checks go

Commit a8b2b5d4 has [bound loops](a-core-for-each-loop.md), [chores that give way](chores-give-way.md), [fewer packets](packets-of-a-check.md), [paced copies](pacing-by-late-answers.md) and [a quicker fill](fill-speed.md). These are its three days in [the manual of that time](figures-before-the-last-set.md#the-bad-day-of-a8b2b5d4).
They can't say what each change gained. The days of 9495c129 ran on another Zen 3, with the same seeds and load. The control had 83 to 85% good in `slow-machine` on both, so the machines seem alike.

| good checks, % | 9495c129 | a8b2b5d4 |
| --- | --- | --- |
| the whole run | 92.3; 95.8; 97.7 | 97.4; 98.3; 98.5 |
| that, without `new-feature` where it came last | 92.3; 93.4; 96.7 | 97.4; 97.7; 98.1 |
| its worst ten seconds | 24.6; 45.9; 82.0 | 82.9; 82.4; 78.5 |
| `new-disk` | 48.2; 68.4; 84.2 | 88.9; 89.9; 87.0 |
| `sale` | 87.7; 82.2; 91.9 | 90.1; 97.1; 95.7 |
| `lost-zone` | 92.3; 81.8; 95.3 | 98.2; 94.6; 98.1 |
| `bot` | 97.9; 97.6; 97.9 | 97.9; 97.3; 98.2 |
| `cut` | 96.4; 96.2; 99.1 | 99.6; 99.6; 98.1 |
| `freeze` | 92.1; 96.8; 97.1 | 99.1; 99.0; 99.6 |
| `kill` | 95.6; 96.7; 97.1 | 98.9; 99.4; 99.6 |
| `growth` | 98.0; 96.3; 96.3 | 99.2; 99.4; 99.3 |
| `rolling-restart` | 89.9; 98.5; 96.7 | 99.2; 99.4; 99.8 |
| `new-feature` | 96.2; 99.5 and 99.5, both unfinished | 99.5; 99.7; 99.7 |
| `bad-link` | 98.9; 99.4; 99.4 | 99.92; 99.6; 99.5 |
| `slow-machine` | 99.3; 99.3; 99.4 | 99.8; 99.8; 99.8 |
| `none` | 99.92; 99.94; 99.92 | 99.97; 99.96; 99.97 |
| a check's median, ms | 3.4; 3.2; 3.2 | 3.0; 2.9; 2.9 |
| the nodes' cores in `none` | 8.4; 8.4; 8.3 | 8.1; 8.3; 8.2 |
| cores stolen | 0.02; 0.01; 0.01 | 0.08; 0.04; 0.03 |

The days had 9.7, 11.5 and 12.3 million checks, so each may have 10,000 to 12,000 bad ones. **They had 15 to 26 times that, and three rows had 71 to 84% of them.** Bare packets lost at most 0.005%.
Rows now include a returning node's hand-back, so their handovers don't compare with earlier ones.

| trouble | lasted, s | bad checks, thousands | at 9495c129 | flagged, % | late, % | handovers | nodes' cores | cores stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `new-disk` | 46; 34; 25 | **108; 73; 69** | 362; 180; 50 | 0.18; 0.20; 2.2 | 4.3; 4.2; 3.7 | 123; 75; 78 | 9.1; 9.1; 8.6 | 0.03; 0.02; 0.04 |
| `sale` | 22; 22; 22 | **67; 20; 29** | 83; 120; 54 | 0.16; 0.03; 0.04 | 5.3; 2.2; 2.7 | 0; 0; 0 | 10.3; 10.1; 10.1 | 0.07; 0.03; 0.08 |
| `bot` | 83; 83; 83 | **36; 48; 32** | 37; 42; 36 | up to 0.01 | 1.2; 2.2; 1.3 | 93; 82; 94 | 9.5; 9.6; 9.1 | 0.04; 0.09; 0.02 |
| `lost-zone` | 37; 34; 34 | 9.3; 25; 9.0 | 33; 76; 17 | 0.13; 0.17; 0.09 | 0.8; 2.0; 0.8 | 65; 64; 64 | 6.5; 6.1; 6.0 | 0.03; 0.03; 0.02 |
| `growth` | 59; 43; 84 | 10; 5.4; 12 | 21; 40; 65 | 0.01 | 0.6; 0.4; 0.5 | 102; 134; 154 | 9.1; 8.8; 9.0 | 0.18; 0.05; 0.03 |
| `new-feature` | 40; 158; 163 | 4.2; 11; 9.7 | 36; 20; 18 | up to 0.01 | 0.4; 0.2; 0.2 | 0; 58; 64 | 9.0; 9.3; 9.2 | 0.08; 0.02; 0.01 |
| `cut` | 25; 24; 22 | 1.9; 1.9; 8.9 | 15; 16; 3.8 | 0.06 | 0.2; 0.2; 0.5 | 32; 32; 32 | 8.0; 8.0; 8.0 | 0.19; 0.02; 0.01 |
| `kill` | 26; 23; 25 | 6.3; 2.9; 2.2 | 20; 17; 13 | 0.05; 0.06; 0.05 | 0.4; 0.2; 0.2 | 32; 32; 32 | 8.1; 8.2; 7.9 | 0.23; 0.02; 0.05 |
| `freeze` | 22; 23; 23 | 4.2; 4.8; 2.1 | 33; 13; 13 | 0.02; 0.06; 0.05 | 0.3; 0.5; 0.2 | 32; 65; 32 | 8.0; 8.0; 7.8 | 0.04; 0.04; 0.03 |
| `bad-link` | 32; 32; 32 | 0.6; 2.5; 3.1 | 7.1; 3.8; 3.6 | up to 0.01 | 0.1; 0.1; 0.2 | 32; 33; 32 | 8.1; 8.1; 8.0 | 0.03; 0.03; 0.06 |
| `rolling-restart` | 18; 14; 15 | 3.0; 1.9; 0.7 | 34; 4.1; 9.0 | 0.03; 0.02; 0.01 | 0.3; 0.4; 0.1 | 170; 128; 128 | 7.9; 8.3; 8.1 | 0.02; 0.03; 0.01 |
| `slow-machine` | 32; 32; 32 | 1.3; 1.1; 1.1 | 4.3; 4.2; 4.1 | 0.02; 0.03; 0.03 | 0.1 | 32; 24; 0 | 8.1; 8.0; 7.9 | 0.04; 0.04; 0.01 |
| `none` | 20; 20; 20 | 0.15; 0.18; 0.13 | 0.3; 0.2; 0.3 | up to 0.01 | up to 0.04 | 0; 0; 0 | 8.1; 8.3; 8.2 | 0.06; 0.17; 0.18 |
| **all** | 462; 542; 580 | **252; 197; 179** | 686; 536; 289 | | | | | |

### What stands in the way

These days weren't traced, so each cause is a reading of the rows.

- **Short runs hid the cost of a new disk.** In one with 20 events of history, it [cost 3,700 checks in 11 s](pacing-by-late-answers.md#at-the-real-size). In a whole day, with 100 events, it cost 19 to 29 times that, and over half of those went unanswered.
  `growth` also sends copies, and its nodes use as much CPU, but every node serves meanwhile. It had under 1% bad. So the cause is probably that four peers lead the absent node's shards while they send. [Own shards first](own-shards-first.md) traced that, and shortens it.
- **The sale fills 10.1 to 10.3 of 12 cores.** No primary moved, and hardly a check was flagged, so [the waves of handovers](handovers-in-a-sale.md) don't explain it. The nodes' cost with no trouble has hardly changed, at about 390 µs a check.
- **The bot's row hasn't improved.** Most of its bad checks are late, and 82 to 94 primaries move.
- **The other ten rows would miss the target too.** Together they had 41,000 to 57,000 bad checks a day.

## Each target, and why it is missed

[The manual](../docs/scenarios.md#the-bad-day) has the newest days, and [a later page](winning-back-speed.md) the work since this table. The figures here are from the linked pages, and each page names its commit. **Only the small size has run whole days,** since [the slice doesn't fit on 32 cores](#what-is-wrong-with-the-yardstick).

| target | figure | cause | designs that were built |
| --- | --- | --- | --- |
| 99.9% of a day's checks are good | **Missed:** [98.3% on a quiet host, and 94.9 and 79.5% on a robbed one](the-last-figures.md#the-bad-day); [97.4 to 98.5%](#where-the-bad-checks-go) in an earlier build | Nodes use two thirds of their cores with no trouble, and checks fail from about four fifths. That was traced for [returns](own-shards-first.md#at-the-real-size). For the sale and the bot, it is read from their rows' CPU time, and their late checks weren't traced at the real size. | [Bound loops, and one front loop](a-core-for-each-loop.md); [yielding](bulk-work.md) and [paced](pacing-by-late-answers.md) bulk work; [own shards first](own-shards-first.md); [fewer packets](packets-of-a-check.md); [two rules for a bot](holding-a-bot-back.md#a-bots-events-moved-primaries) |
| 99% in the worst ten seconds | **Missed:** 81.5, 48 and 0%; earlier 78 to 83% | Those days weren't traced. Their worst rows were `new-disk` and `sale`, so we take the cause to be the same. | The same |
| With 0.1% loss, the p99 is within 3 ms of that with none | Met in [one pair of runs for each of two timeouts](floods-over-channels.md#loss-crowded-cores-and-the-hot-card), on three nodes: 1.0 and 2.6 ms more | | [Repairs by the round trip](repairing-a-lost-packet.md) |
| No handover with no trouble, also on crowded cores | Met in [those days](#where-the-bad-checks-go), and in [one crowded run](floods-over-channels.md#loss-crowded-cores-and-the-hot-card) | Robbed nodes do hand over, [400 times a minute on 96 machines](where-the-time-goes.md#the-third-table). | [Probes](slow-nodes.md) |
| At four times the capacity, Go clients get 90% of it, and all is normal 2 s later | **Missed:** [79 and 97%](floods-over-channels.md#four-times-the-capacity-measured-again), all flagged until 15 s afterwards | Counted: the flood's events take ten core-seconds to save. | [Cutting by narrow answers](floods-over-channels.md#cutting-by-narrow-answers); [saving the events at once](floods-over-channels.md#saving-a-floods-events-at-once) |
| The same through a gateway | **Missed:** 35 to 43% | [Profiled](floods-over-channels.md#the-gateways-floor): reading every check and saving its event needs 109% of the core. | Cheaper refusals; closing connections, which meets the mean and leaves attempts uncounted |
| A hot card's neighbours stay within 8 ms | **Missed in [two of three runs](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge)** on a shared machine. [An earlier run](floods-over-channels.md#loss-crowded-cores-and-the-hot-card) had 2.0 ms. | Ordinary seconds have about 3 ms. [The misses are stalls](hot-card.md#three-runs-on-a-shared-machine): one run's host stole 1.6 cores, and the other's stall wasn't traced. | [The hot card](hot-card.md) |
| So do those of a node that dies with 3 GB of log | Met in [one run of the kill, and one of the restart](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge). Missed in a restart on crowded cores, which missed it beforehand too. | | [The long tail](long-tail.md) |
| So do checks at the window's edge | **Missed by the worst second,** and met in [131 of 134](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge) | [Such seconds are no rarer before the edge](window-edge.md#on-a-shared-machine). They weren't traced. | [The window edge](window-edge.md) |
| With a lagging secondary and 5 GB a node, writes resume within 10 s | **Missed narrowly:** [10.1 s with 4.8 GB, after 20 s](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge) on a Xeon, and earlier [13 s](pacing-by-late-answers.md#a-secondary-that-lacks-everything) on a Zen 3 | [Profiled](pacing-by-late-answers.md#where-that-time-goes): loaders wait for the lock of the node's allocator. The floor is about 6 s on eight cores. | [A checkpoint in place of the log](long-tail.md#the-lagging-secondary); more fetches at once; loading through a cache, which is in the release, and took 10.1 s |
| On 15 machines, a check's p99 is below the slowest of four bare round trips | **Missed:** [1.1 to 1.5 times that](fifteen-robbed-machines.md#two-builds-in-turn) | A check crosses three robbed machines, and a bare round two. Bare packets on the check's route took as long. | [Two keener judges](fifteen-robbed-machines.md#would-a-keener-judge-help); [another choice of the secondary](fifteen-robbed-machines.md#each-change-by-itself) |
| 96 machines answer within 8 ms | **Missed:** [12.8 ms at the median](where-the-time-goes.md#the-third-run), with 17% stolen | Bare rounds took 8.7 ms. The p99 most likely waited for [robbed nodes that were excused](where-the-time-goes.md#why-robbed-nodes-kept-leading), and the cure for that has run only in the simulator. | [Passed answers](passed-answers.md); [probes](slow-nodes.md) |

## What is wrong with the yardstick

- **The fill was too slow for a late place in the day.** As the first trouble it took 35 s. As the last, with 1.8 GiB of files, it didn't end in 200 s. In one run of that trouble alone, after 150 s, the import of 916 MiB took 65 s: 16 to read, 32 to compare and 17 to send, with under two cores.
  Comparing seems to grow with the live events, which each shard is asked about by ID. That is a reading of `overlapsAtLastChange`, and the tool's low priority wasn't ruled out.
  Commit 9495c129 still had only 12 and 26% compared after over 200 s, although it had finished in 45 s as the first trouble. A fill [no longer asks about each](fill-speed.md), and as the last trouble its row now ends after about 160 s.
- **A long, mild trouble raises `good_percent`.** So a slower fill or rebuild can look like a gain. Compare the rows and their lengths too.
- **The routers lag in bulk transfers.** Their p99.9 is 0.6 ms in most rows, and 2 to 14 ms in some in which a node catches up or gets copies. A router serves its node's packets in order, as a full link would. Bare packets fell to 99.4% in the worst such row, so their figure isn't wholly the machine's.
- **The slice needs more than 32 Zen 3 cores.** Its load took 4.2 of its 7, beside its own routers, and fell behind. By the rule for separate routers it needs 49.
- **A host that steals several cores voids a run.** With 3 to 5 stolen, two short runs of an earlier layout had half of their checks good.
