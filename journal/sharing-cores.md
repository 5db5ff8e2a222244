# A node that shares its core

A fleet's node reads once a second how long its threads ran, and how long they waited for a core. Once they wait longer than they run, it is *crowded*, and keeps only as many loops and threads as its load needs.
If that is one loop, and packets come often, it is also *paced*: no packet wakes it, and it takes one turn at each multiple of `flow.PollInterval`. A node with cores of its own, and any node of a small cluster, works as before.
Time that the machine's host has stolen [no longer counts](long-turns.md#what-is-left) as other processes' work.

## The problem

With 96 nodes on one machine, a node handles about 3,500 packets a second on a sixth of a core. Each packet woke it, with a cold cache, for one read. The sender paid for that wake-up too.
An unbound node also sized itself for all 32 cores: 66 threads for Go to search for work, and 32 sockets for datagrams.

## Pacing

Thirteen nodes shared three cores of a busy Zen 5, at 625 checks a second each. One run each:

| | the nodes' µs a check | their context switches a check | check p50, ms |
| --- | --- | --- | --- |
| each packet wakes the node | 251 | 4.3 | 1.0 |
| polls every 1 ms | 231 | 2.7 | 1.7 |
| every 2 ms | 221 | 2.0 | 2.6 |
| that, with two threads in place of four, and the watchdog once a second | 208 | 1.6 | 2.4 |

In [the whole fleet](fleet-on-one-machine.md), on a Zen 3 at 42,000 checks a second, variants alternated each second in one run. A cell is the median of six seconds.

| | the nodes' cores |
| --- | --- |
| **2 ms** | 13.9 |
| 1, 1.5 and 2.5 ms | 15.3, 14.3 and 13.7 |
| 2 ms, but each node has a phase of its own | 15.3 |
| 2 ms, without prefetching the datagrams' channels | 14.3 |

Variants that don't touch the nodes differed by 0.3, so only 1 ms and the phase stand clear of the noise. A common phase matters because one timer interrupt then wakes all the nodes of a core, and a virtual core halts less often.
The price of pacing is a millisecond on average, and up to two, for each check and for each hop of an urgent write.

A paced node has four threads for Go. Two and three measured alike (13.2 cores against 13.1), but the log, a checkpoint and the care of files can each hold one in a system call. Its watchdog for a stuck loop runs every 100 ms in place of 20.

## Why the kernel's queue is the signal

- How late a timer fires needs no `/proc`, but we expect an idle virtual core to wake about as late as a crowded one. We didn't build it.
- The idle time of a node's CPUs, from `/proc/stat`, is the whole host's in a container. So it only [vetoes pacing](fleet-on-separate-machines.md#toward-a-thousand).
- Paced nodes wake together, so they keep each other crowded. Pacing therefore also ends when fewer than two packets come in an interval.

A CPU quota needs none of this, since Go sizes the process by it. Small clusters are left out because a throwaway prototype saved a quarter of their CPU and gained no capacity.

## Short turns

A second's p99 was too noisy to choose by. So an instrumented build also summed the *late share*: the part of the time in which a datagram, had it arrived then, would have waited over 3 or 4.5 ms for its answer.
A check meets four nodes, so 0.25% of that is 1% of the checks. Variants alternated each second, and a cell is the median of 5 to 10 seconds. Compare only within a row.

| change | rig | late share over 3 and 4.5 ms, % | the nodes' cores |
| --- | --- | --- | --- |
| **One turn for each poll.** A node used to go on until nothing was due. | 96 nodes, Zen 3, 50,000 checks a second | 7.6 and 1.8, to 5.5 and 1.2 | 15.1 to 14.5 |
| the same | 96, Zen 5, 60,000 | 2.5 and 0.47, to 2.0 and 0.41 | 12.6 to 12.9 |
| **`SCHED_BATCH`** while crowded, so that a thread that wakes interrupts no turn | 96, Zen 5, 60,000 | 2.0 and 0.41, to 1.3 and 0.23 | 12.9 to 12.2 |
| the same | 96, Zen 3, 50,000 | 5.5 and 1.2, to 4.4 and 0.78 | 14.5 to 14.8 |
| the same | 15, Zen 5, 78 | | 0.60 to 0.49 |
| **The UDP socket leaves the poller,** whose lock every sender took. | 96, Zen 3, 50,000 | 4.1 and 0.77, to 4.0 and 1.1 | 14.2 to 13.8 |
| **A backlog is applied an eighth at a time.** The disk was made to stall for 300 ms. | 15, Zen 5, 5,000 | 1.0 and 0.21, to 0.35 and 0.01 | 1.37 to 1.29 |
| **Garbage is collected on one thread.** Half of the nodes were made to collect in each second. | 15, Zen 5, 5,000 | 2.5 and 1.3, to 0.73 and 0.09 | 1.47 to 1.44 |

Differences under 3% of the cores are noise. Applying in steps has a price: after a stall, acknowledgements take longer to catch up.

**Collections** were behind most of the longest stalls on a quiet host. One takes about 25 ms of CPU, but Go marks on every spare thread, and the kernel gives each its own slice. So all five nodes of the core waited.
A paced node now turns Go's trigger off, and collects with two threads allowed, once it has 64 MiB of garbage. The memory limit still holds. The price is that garbage, in each node's resident memory.

**False handovers.** A node hands its shards over if others fill its core while its peers have theirs to themselves. In a fleet on one machine no peer has, and yet one run of 85 s had 97 handovers.
The kernel samples busy time at its ticks, every 4 ms, just when paced nodes are about to wake. So `/proc/stat` showed 14 busy cores of a true 22. Idle time is exact, and a node now counts all the rest as busy. The next three runs had no handover.

## An idle node

Go's monitor wakes 100 times a second while a loop holds its thread, and interrupts it 50 times. With the scheduler that is an eighth of an idle node.
[A loop that sleeps in Go's scheduler](../experiments/dozing-loops.patch) lets the monitor sleep too, but each fsync then starts it at its fastest. These are the cores of 13 nodes:

| checks a second | as built | sleeping in the scheduler |
| --- | --- | --- |
| 68, their share of the fleet's 500 | 0.75 | 0.89 |
| 10 | 0.42 | 0.52 |
| 1 | 0.23 | 0.19 |

It was not kept. Pacing an idle node saved 6%, and delays each check.

A node still has three measures of CPU, since they answer different questions. The threads' waits can't show whether a core has room again once the node has no load, and `/proc/stat` is the whole host's in a container.
The first now keeps its files open, and a paced node with one core reads the second only if its peers own their cores.

## What didn't shorten the tail

At 80% of a core, most waits over 4 ms had no culprit: profiles of those moments looked like any other. So we tried to let all the nodes of a core answer their checks before any of them applies.
Cells are medians of the seconds' p99 in ms, with and without the variant, which alternated within a run.

| variant | with | without |
| --- | --- | --- |
| `sched_yield` between slices of applying; after the checks | 17; 10 | 11 |
| `SCHED_BATCH`, so that a waking node preempts none, in two runs | 10 and 11 | 10 and 11 |
| a node that polled late skips the next poll, in two runs | 12 and 11 | 10 and 11 |
| secondaries don't apply in the last 0.8 ms of an interval, in two runs of the whole fleet | 14 and 12 | 20 and 13 |

The last looked like a gain in its first run, on a host that stole a core. It was nothing in the second, with 20 seconds for each. The late share later showed that we had been wrong about `SCHED_BATCH`.
It also measured [a second wake-up for all work but checks](../experiments/checks-first-on-a-core.patch), 1 ms after each poll. That took the late share from 4.1 and 0.77% to 1.7 and 0.51, for 4% more CPU. A bound on each turn gave 2.5 and 0.40 for nothing.
Doing everything but checks only every 6 ms saved no CPU (220 µs against 221), and raised the p99 of acknowledgements from 96 to 135 ms.
