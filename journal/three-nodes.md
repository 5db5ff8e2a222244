# The capacity of three nodes

**Decision.** Clients send their checks as datagrams, now [whatever their traffic](repairing-a-lost-packet.md#one-transport), and either of a node's loops takes either socket. Large rounds are 18 ms apart. A node answers a backlog with one packet for each client,
and before it applies what nobody waits for. **A check costs a tenth to a fifth less, but seven times Valkey is missed.** No run has shown a higher capacity within 8 ms.

## The problem

Valkey holds 7,100 checks a second on six cores. Seven times that is 49,700, so a check may cost three nodes 121 µs if no core is ever idle.
In the `service` shape it cost 143 µs at 40,000 a second on a quiet Zen 3, with a p99 of 8.7 ms over 7 s. Steps of 10 s had held only 26,000.

## Measuring

    lately bench --checks-per-s RATE --history 3 --warmup 5s --ramp 4s --duration 30s --server-cpus 0-5 --client-cpus 6-29 --processes 8

That rig needs a whole machine. Most trials used six cores of a busy Zen 5, for *three small* nodes of one core, or for *one node* of two. There a check's cost moved by a quarter from run to run.
So a throwaway build switched variants every 200 ms, in random order, and the nodes counted their CPU time and their reads' waits for each. Differences of 2% in CPU then repeat, and those in the tail seldom do.
**Each figure is from one run** unless it says otherwise.

## The roofline

This is a profile of the real rig on a Zen 5, at 48,000 checks a second in datagrams, before the last three rows of the next table. It is scaled to the run's 115 µs.

| for a check | µs | what bounds it |
| --- | --- | --- |
| sending 2.5 datagrams | 24 | On loopback the node also runs the client's receive path, and 8 µs are the interrupt that wakes it. |
| receiving, sealing, parsing and prefetching | 17 | |
| answering four entities, with their pending events, and admitting them | 21 | The stored state takes 3. |
| applying 46 updates, and acknowledging | 28 | [At least 20](cold-memory.md#the-roofline). |
| consumers' batches | 5 | |
| the protocol's steps, and the log | 10 | Most is for each round. |
| fresh memory, checkpoints, sweeps, Go's scheduler and the rest | 10 | |

Nothing but that interrupt had over 3.2%. Packets and applying at its best add up to about 60 µs, so ten times Valkey, or 85 µs, would leave 25 for work that takes 46.
It needs fewer packets. A client could send its whole check to one node, which would pass the parts on in batches. We estimate that to save 10 µs, for a second hop and one more node that can fail the check, and didn't build it.

## What each change gains

| change | gain | measured on |
| --- | --- | --- |
| Rounds of over 32 KiB are 18 ms apart, not 12. Their secondaries fsync at once, so the deadline has room. | 181 to 163 µs; 138 to 135 | three small; the real rig, overloaded |
| What admission changes lies together, and is prefetched *for writing*, also for consumers' batches. | 81 to 78 µs; either half alone gave nothing | one node |
| Datagrams | 7% of the CPU, as a multiple of applying's | three small |
| A loop takes one socket at a time. | reads that waited over 3 ms: 2.5% to 0.5% | one node |
| A backlog's replies share packets. Secondaries' entries give way to checks for 75 ms. | neither stands clear of the noise | the real rig |
| A process's poller stays paced. It had counted fewer arrivals once it was, and so could stop again. | 152 to 147 µs, and only for processes with many clients, such as the benchmark's | three small |
| Small pages while every loop is at work. | reads over 3 ms: 5.3% to 2.3%, and 8.3% to 6.0%, for small pages always; nothing on one node | the real rig, twice |

In turn with the code before them, on three small nodes, two runs of 4 s each gave these µs a check. Other changes of that time are included.

| | before | after |
| --- | --- | --- |
| `service`, 16,000 | 140; 153 | 115; 113 |
| `bulk`, 35,000 | 72; 71 | 66; 56 |
| `pods`, 8,000 | 256; 207 | 208; 223 |
| `save-first`, 7,000 | 300; 302 | 331; 313 |

The last row may be a loss. Its clients' CPU rose as much, and its p99 was 9.2 and 7.8 ms against 5.2 and 16. Datagrams aren't the cause: at 9,000 a second it cost 250 and 241 µs with them, and 256 and 242 without.

## Datagrams

An earlier prototype saved CPU with them and gained no capacity, and we had blamed slices of applying. Our first try was worse: at 40,000 checks a second the median wait was 168 ms, **with one core in six idle.**
A loop took eight connections at a time, and so both sockets, and the other loop parked. With that fixed, 46,000 a second had a median of 1.6 ms in datagrams, and 29 ms by TCP.

| who takes them | why, or why not |
| --- | --- |
| Every client, as in a fleet. | One rule less. But full packets must be split: `bulk` cost 76 and 72 µs, against 71 and 68. |
| **A client that sends 100 packets a second, with at most three operations in each.** | Chosen. With over six it leaves them again. Gateways and consumers never take them, since their packets fill as their load grows. |

A client whose checks save their events is always owed acknowledgements, so it never had the idle moment in which a connection gave way to a channel. The connection now stays, as the one for writes.
The way back still needs an idle moment, so such a client keeps its channels however busy it gets.

A backlog is cheaper by TCP, where one read takes several requests, and dearer in datagrams, since each repeats what is unconfirmed. In the profiled run one node stayed up to 0.7 s behind for seconds.
So a loop now takes up to 96 datagrams before it replies.

Faults cost about the same either way. Three small nodes had 6,000 checks a second, with a timeout of 10 ms. A killed node's return failed over 100 checks in 3 runs of 12 with datagrams, and in 2 of 12 by TCP.
A freeze and its end failed 65, 0, 0 and 0 against 34, 186, 0 and 0.

## The tail

That run sampled the nodes' cores 4,000 times a second for 18 s, and they were 94% busy. We listed each spell in which reads waited over 7 ms, by what took most of its first 14 ms apart from the usual work.

| at its start | spells | longest wait, ms | what we did |
| --- | --- | --- | --- |
| a huge page's fault, of 5 ms | 23 | 66 | Small pages, unless a core is free. |
| an idle core | 18 | 732 | Nothing: see below. |
| a checkpoint or a sweep | 9 | 18 | Nothing. |
| nothing unusual | 6 | 757 | Replies share packets. |
| a collection, with 11 ms or more of marking | 4 | 47 | A minute between them, not 20 s. Busy overlays and checkpoints, which made over half of the garbage, keep their buffers. |
| trimming the log from the page cache | 3 | 46 | Nothing. |

A node takes a dozen huge pages a second, so a fifth of any such stretches has one. None of the 14 worst spells began with a long slice of applying, and the load was 0.4 ms late at p99.
The real rig's host took 0.4 to 1 of its 32 cores away in most runs.

**An idle core beside a waiting thread** took 2 to 4% of one node's time. The kernel wakes a thread on its waker's core, where a loop keeps it waiting for a time slice.

## The result

These ran on the real rig, alone on a Zen 3. The first three had throwaway switches, and lack the small pages and, but for the third, the rarer collections.

| checks a second | events of history for an account | seconds | cores that the host took | p50 and p99, ms | acknowledgements' p99 | failed | µs a check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 3 | 10 | 0.8 | 1.6; 12 | 55 | 0 | 117 |
| 45,000 | 3 | 30 | 0.8 | 1.7; 193 | 344 | 0 | 126 |
| 44,000 | 3 | 48 | 1 | 1.7; 868 | 754 | 747 | 129 |
| 38,000, the final code | 20 | 30 | 0.1 | 1.3; 31 | 60 | 0 | 148 |
| 44,000, the final code | 20 | 30 | 0.1 | 6.3; 999 or more | 999 or more | 6,848 | 130 |

**None held.** The short run flattered the code, since it had little history and ended before the first checkpoint and sweep. We didn't profile the last two, or run the earlier code beside them.
That is the next step: a profile with 20 events of history, from the twentieth second on, with and without small pages.

## What didn't help

| tried | result |
| --- | --- |
| [`sched_yield` after each turn](../experiments/yielding-loops.patch) | Waits of over 1.5 ms for a core fell from 29 a second to 3. Reads over 3 ms fell from 5.3% to 2.7% and from 8.3% to 6.9% on the real rig, and not on one node. Beside busy neighbours they rose from 4.1% to 5.7%. |
| One loop answers while the other applies. | The same CPU, and no shorter waits. Answering alone fills a core. |
| Locks that spin for 0.3 to 1 ms; `SCHED_BATCH`; `runtime.Gosched` between turns; three or four threads for Go | Nothing. |
| Slices of 0.6 to 2 ms, and 32 connections at a time | At most 4% of the CPU, for longer waits. |
| An idle loop naps for 0.4 ms | 5 to 10% of the CPU while some is spare, and none at saturation. |
| The log past the page cache | 1 to 3%. A restart and a lagging peer would read from the device. |
| Secondaries that apply every 50 ms | 3%. A stand-in would have to catch up first. |
| Rounds 22 or 24 ms apart | 3 or 4% more on three small nodes, and no room within an acknowledgement's deadline. |
| 24 shards in place of 192 | 18% on three small nodes, much of it in rounds. Such a cluster couldn't grow to 96. |

We didn't try `io_uring`. Entering the kernel is a tenth of a send, and `sendmmsg` shares that already.
