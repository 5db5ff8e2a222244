# A node that shares its core

A fleet's node reads once a second how long its threads ran, and how long they waited for a core. Once they wait longer than they run, it is *crowded*, and keeps only as many loops and threads as its load needs.
If that is one loop, and packets come often, it is also *paced*: no packet wakes it, and it looks at its sockets at each multiple of `flow.PollInterval`. A node with cores of its own, and any node of a small cluster, works as before.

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

A paced node has three threads for Go. Two measured the same (13.2 cores against 13.1), and would let a checkpoint's write hold up the log's fsync. Its watchdog for a stuck loop runs every 100 ms in place of 20.

## Why the kernel's queue is the signal

- How late a timer fires needs no `/proc`, but we expect an idle virtual core to wake about as late as a crowded one. We didn't build it.
- The idle time of a node's CPUs, from `/proc/stat`, is the whole host's in a container. So it only [vetoes pacing](fleet-on-separate-machines.md#toward-a-thousand).
- Paced nodes wake together, so they keep each other crowded. Pacing therefore also ends when fewer than two packets come in an interval.

A CPU quota needs none of this, since Go sizes the process by it. Small clusters are left out because a throwaway prototype saved a quarter of their CPU and gained no capacity.

## What didn't shorten the tail

At 80% of a core, most waits over 4 ms had no culprit: profiles of those moments looked like any other. So we tried to let all the nodes of a core answer their checks before any of them applies.
Cells are medians of the seconds' p99 in ms, with and without the variant, which alternated within a run.

| variant | with | without |
| --- | --- | --- |
| `sched_yield` between slices of applying; after the checks | 17; 10 | 11 |
| `SCHED_BATCH`, so that a waking node preempts none, in two runs | 10 and 11 | 10 and 11 |
| a node that polled late skips the next poll, in two runs | 12 and 11 | 10 and 11 |
| secondaries don't apply in the last 0.8 ms of an interval, in two runs of the whole fleet | 14 and 12 | 20 and 13 |

The last looked like a gain in its first run, on a host that stole a core. It was nothing in the second, with 20 seconds for each. None was kept.
Doing everything but checks only every 6 ms saved no CPU (220 µs against 221), and raised the p99 of acknowledgements from 96 to 135 ms.
