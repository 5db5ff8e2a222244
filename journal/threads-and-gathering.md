# Who runs a read, and how long a node gathers writes

**Decision.** A node runs more Go threads than it has cores, applies first the entries that clients wait for, and reads without handing
the work to another goroutine. How long it gathers writes is now decided by [the flow package](flow.md),
and [event loops](event-loops.md) have replaced the goroutines of this page.
Secondaries' entries now [give way for 200 ms](checks-before-batches.md), and not 400.

## The problem

The baseline held 10,000 checks a second with a p99 of 5.6 ms, and lost the 8 ms bound at 19,000, with a third of its
cores idle. A profile at 40,000 showed the applier at 40 to 55% of a node, the protocol at 12 to 16%, and reads at 10%.
So reads weren't slow. They were waiting for something.

## Method

`lately bench --history 5 --duration 8s --checks-per-s 30000` (and 55,000), 3 nodes with 2 cores each, on a quiet
32-core AMD EPYC virtual machine, two clusters at a time on separate cores. Each variant ran **once**, so differences
under a fifth mean little. At 55,000 every variant was past its capacity; that column only shows which gives way first.

| variant | p50 ms | p99 ms | p99.9 ms | µs a check | ack p99 at 55,000 |
| --- | --- | --- | --- | --- | --- |
| gather 2 ms (the baseline) | 1.54 | 15.9 | 34.8 | 160 | events failed |
| gather up to 12 ms (all rows below too) | 1.22 | 10.8 | 25.6 | 147 | events failed |
| gather up to 20 ms | 0.96 | 10.0 | 26.1 | 135 | 4.0 s |
| 3 Go threads | 0.75 | 6.1 | 8.7 | 150 | 5.4 s |
| 4 Go threads | 0.67 | 6.1 | 9.2 | 149 | 6.7 s |
| 4 threads, appliers at a lower priority | 0.56 | 5.5 | 10.5 | 151 | 6.7 s |
| the same, and appliers on both cores | 0.56 | 5.3 | 8.5 | 150 | 1.3 s |
| 2 threads, appliers on both cores | 1.31 | 11.0 | 20.0 | 141 | 0.35 s |
| 128 MiB of heap ballast | 1.02 | 7.9 | 17.9 | 143 | 5.5 s |
| 192 shards instead of 384 | 0.82 | 7.9 | 15.1 | 134 | 3.7 s |
| 96 shards | 0.88 | 7.6 | 12.3 | 130 | 3.9 s |

## What we chose

**More Go threads than cores.** We began with the rule "background work gets all cores but one". It doesn't do what it
says: the last thread is also taken by the log's fsync, by sending to peers, by checkpoints and by the collector, and Go
polls the network only when a thread runs out of work. Two spare threads keep one in the poller, and the kernel runs a
thread that has just woken ahead of one that has been busy. That halved the p99 and cut the p99.9 to a third.

**Appliers on every core.** With one applier, a node was full when that one goroutine was, whatever the other core did.
A second one starts only when 256 KiB is waiting. Between batches an applier yields its core.

**Entries that clients wait for go first.** Two thirds of a node's applying is for secondaries, which nobody waits for.
They give way for up to 20 ms. A strict priority would let a saturated primary admit writes while its secondaries fell
behind without limit.

**Gathering grows with load**, with each write in the last round, up to 12 ms ([the fleet](fleet.md) set the slope). A
lone writer waits for nothing, and a check that saves its event starts a round at once, for its own shards alone: at
10,000 such checks a second that took their p99 from 16 to 12 ms (one run each, on a busy machine). 20 ms saved another 8% of CPU, but put the acknowledgement's
p99 at its 50 ms limit.

## What we didn't

- **Lower priority for appliers** was a little better still. But an applier takes the host's lock, and on a machine
  with other busy programs a low-priority thread can hold it for long enough to cost a lease.
- **Ballast** helps the tail, but doubles the Go heap's share of resident memory, which sizes a small cluster.
- **Fewer shards** save about a tenth on three nodes, since an entry costs the same however few updates it holds. The
  default stays at 384, which leaves four primaries a node at 96 nodes. A cluster that will stay small can say
  `lately init --shards 96`.
- **Secondaries that let entries gather for 60 ms** before applying them (`experiments/lagging-secondaries.patch`) should
  have spread the cost of turning to a shard over more updates. At 25,000 checks a second, on a busy machine, two runs
  each: 178 and 175 µs a check without it, 174 and 182 with it. The protocol's cost is in receiving and acknowledging
  each entry, nearly all of it first touches of cold memory, and that doesn't change.

## A wrong guess

We expected system calls to dominate. Under load the client's coalescing keeps a node below 15,000 a second, once the
lease check stopped making one for each read (40,000 a second, 2.4% of the CPU). What dominates is cache misses in the
applier. At low load it is the other way round: at 10,000 checks a second nearly every read is its own wake-up, and a
check costs three times as much.

Our first comparisons ran on the machine that we also built and tested on. The same variant gave a p99 of 20 ms and of
258 ms three minutes apart, so we threw them away.

## A second pass: shards, the collector and the kernel's scheduler

The same machine, one cluster at a time, `--history 10 --duration 8s`, **one run each**. Capacity was 48,000 checks a second,
and acknowledgements were the limit.

| 56,000 checks a second | p99 ms | ack p99 ms | µs a check |
| --- | --- | --- | --- |
| 384 shards | 35.8 | 1,802 | 103 |
| **192 shards** (all rows below too) | 5.6 | 41 | 93 |
| 96 shards | 4.7 | 37 | 88 |
| secondaries' entries give way for 200 ms, not 20 (all rows below too) | 5.3 | 36 | 91 |
| time slices of 200 µs for all threads (`sched_setattr`), and no yielding | 8.2 | 42 | 94 |
| the same, with appliers on threads of their own as `SCHED_BATCH` | 8.5 | 42 | 93 |
| appliers as `SCHED_IDLE` | 13.3 | 1,704 | 98 |

**The default is now 192 shards**, which reverses the choice above. 96 is cheaper still, but a cluster that grows to between 49
and 95 nodes would then have nodes with twice the primaries of others. With 192, copies stay within a sixth of even all the way
to 96 nodes. Secondaries give way for 100 ms; a copy that is being promoted, or has quorum reads waiting, doesn't give way at all.

We had taken the kernel's scheduler for the cause of the tail. None of its settings helped near capacity, and `SCHED_IDLE` showed
the inversion that we had feared. The cause was the collector. The Go heap holds about 20 MB and turns over several times a
second, and each collection takes a core for some milliseconds. After the engine's rework:

| | checks a second | p99 ms | p99.9 ms | µs a check |
| --- | --- | --- | --- | --- |
| Go's default | 36,000 | 2.75 | 5.8 | 108 |
| `GOGC=1000` on the nodes | 36,000 | 1.98 | 3.7 | 108 |
| Go's default (the load fell behind too) | 70,000 | 221 | 270 | 82 |
| `GOGC=1000` (all rows below too) | 70,000 | 4.4 | 10.2 | 76 |
| **a second applier only at 2 MiB of backlog** | 70,000 | 3.0 | 6.5 | 74 |
| one spare thread, not two | 70,000 | 4.7 | 8.7 | 72 |
| batches of 12 KiB, not 24 | 70,000 | 6.0 | 10.2 | 81 |
| rounds 18 ms apart, not 12 | 70,000 | 3.4 | 9.5 | 73 |

We had rejected ballast because an idle node pays for it too. `keepHeadroom` in `cmd/lately` sizes the room by the rate of allocation instead:
two seconds' worth, at most 128 MiB or a sixteenth of the memory budget, handed back within seconds when the load goes. A node
that is busy enough to use it holds gigabytes of event IDs anyway. The last core now joins the appliers at 1.5 MiB.

**Prefetching each copy's protocol state** (`experiments/prefetching-copies.patch`) looked certain: the protocol's profile is all first
touches. On a busy machine it cut the protocol's share from 20% to 17%. On the quiet one, three runs each in turn at 60,000 checks
a second, it gave 91.1, 92.0 and 93.3 µs a check against 91.3, 91.5 and 96.4 without, and 1% worse with checks that save first.
It isn't in the product.

## Reads that wait, but only when the node is behind

With nine times the entities and 61,000 checks a second, acknowledgements had a p99 of 217 ms. The profile showed appliers at 42%
of a node and client connections at 29%, of which answering was only 10. The rest was a system call and a wake-up for every few
reads. Writes batch better as load rises, but reads didn't: they go ahead of everything, so none ever queued, and the appliers got
what was left. The rule for the last core was wrong too. It counted queued bytes, but a shard has one task at a time, so a
backlog hides behind small tasks until it is long.

Both now follow one measure, how long the oldest task has waited. One run each, at the small size:

| | checks a second | p50 ms | p99 ms | ack p99 ms | µs a check |
| --- | --- | --- | --- | --- | --- |
| before (a noisy run) | 82,000 | 5.5 | 100 | 7,340 | 71 |
| the last core at a lag of 25 ms (all rows below too) | 82,000 | 0.7 | 4.5 | 38 | 69 |
| at a lag of 8 ms, a connection reads once in 0.5 ms | 82,000 | 1.0 | 3.8 | 35 | 65 |
| the same | 92,000 | 1.3 | 8.5 | 100 | 61 |
| **once in 1 ms** | 82,000 | 1.5 | 4.2 | 35 | 63 |
| **the same** | 92,000 | 1.7 | 5.8 | 43 | 59 |
| the same | 100,000 | 2.0 | 16 | 262 | 57 |
| once in 1 ms at any lag | 92,000 | 1.8 | 9.7 | 76 | 61 |

At 46,000 checks a second a pause of 0.3 ms at any lag took the p99 from 1.8 to 2.2 ms, which is why it waits for a lag. The cost
is a median that doubles near capacity. The load processes gain too, from 108 to 90 µs a check, since longer round trips make the
client gather.

**A profile-guided build**, from profiles of all three workloads, had saved 5% of the applier's instructions in a trial. On a real
cluster at 84,000 checks a second, three runs each in turn, it gave 64.5, 64.2 and 62.8 µs a check against 68.7, 65.1 and 62.0; the
first two pairs were on a noisy host, and the quiet pair shows nothing. It adds 100 seconds of CPU to a first build, so it is left out.

## Riding out a slow second

Twelve minutes at 61,000 checks a second, with nine times the entities and on a noisy host, used 5.3 of 6 cores, and in most
ten-second stretches some second's acknowledgements passed 50 ms. Secondaries are the only slack that a node has, and they gave way
for just 100 ms. Raising that alone would have removed the bound altogether: a task held 32 KiB, which is 160 ms of a shard's traffic,
so none would ever have waited longer, while the backlog behind it grew. Tasks now hold up to 128 KiB, and give way for 400 ms.

At 84,000 checks a second for 12 s, three runs each in turn, the p99 of acknowledgements was 41, 45 and 45 ms against 47, 172 and
66. That of checks was 6.4, 7.9 and 7.7 against 5.6, 12.8 and 6.4. The price is paid only at saturation, where a secondary can be
0.4 s further behind when it is promoted or read.

The long run was then made again, once. Three things differ, the code, the host's noise and 2% of load, so the pair doesn't say
how much of the gain is this change's.

| | checks a second | minutes | cores | p99 ms | failed | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| before (`162dc00`), on a noisy host | 61,000 | 12.5 | 5.3 | 10.5 | 1.06 million of 307 million events, as overloaded | none |
| after (`e18af04`) | 60,000 | 14.4 | 5.0 | 4.9 | none | none |

The first run collapsed from 470 to 520 s. The second had its worst seconds between 440 and 540 s, with a p99 of 16 ms for checks
and 143 ms for acknowledgements, and eased after them. The same place twice suggests a cause in the nodes rather than the host; we
haven't looked for it. [Later runs](one-machine-runs.md#long-runs) also eased once IDs expired.
