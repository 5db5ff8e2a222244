# Bulk work gets the time that checks leave

**Decision.** All long work that no check waits for runs in pieces of about 100 µs, and calls `sched_yield` after each. That replaces the limit of half a core, and its slowdown by the loops' busy time.
Beside checks it also sleeps: at first [by the node's CPU time](#nodes-of-two-cores), and now [by late answers](pacing-by-late-answers.md). Imports and backlogs are applied that way too, outside the event loops. Clients ask for the map on a connection that is open. [The architecture](../docs/internals/architecture.md#bulk-work) has the rule.

## The problem

On [the bad day](the-bad-day.md), `growth` had 82 to 88% of its checks good although no machine fails in it, `new-disk` 76 to 84% and `new-feature` 88%. A node's return cost about as much as its failure. Nothing had been profiled.

**Method.** We ran a smaller day: six nodes of one core, one router, three cores for 200 clients, and 50 events of history for each of 100,000 or 200,000 accounts. The machine was an Intel Xeon (family 6, model 207) that other work shared, and
its host stole 0.1 to 5 cores. A throwaway build logged each bad check, each handover and fetch, and each gap of over 2 ms between a node's polls, while `perf` sampled every core by the same clock. So each bad moment could be laid beside what its cores ran.
Each figure below is of one run. The runs differ in load, 8,000 or 6,000 checks a second, and in other changes, so they show causes and don't rank small gains.

## What late checks waited behind

**Wrong guess: it is the copies.** Loading a copy took a fifth of a core, and sending one 2 to 5%. The worst seconds of three rows were TLS handshakes, which saturated the *callers'* cores as well as a node's.

| cause | how it showed | cure | afterwards |
| --- | --- | --- | --- |
| A change of the map made every client fetch it by HTTP, with a new connection. | Each schema change failed nearly all checks for 0.7 to 1.1 s: 5,300 and 8,400 bad checks. Most fetches went to the catalog's primary. | A ping brings the changes. | 1,240 for one change. |
| Each client fetched the map once a second from every node that didn't lead all its preferred shards, in case a recovery had happened there. | A join or a drain failed nearly all checks for 1.5 s, with the callers' cores 98% busy. This also ran through every failover. | It pings such a node, and fetches only if no reply comes. | The worst second of `growth` went from 0 to 79% good. |
| Go's HTTP client lets a dial outlive its request. | A node that thawed spent 2 s on handshakes, and 11,400 checks were bad. | One such connection to a node at a time. The node also skips callers that have hung up, which by itself didn't help: these hadn't. | 1,500. |
| A peer that had just returned ranked above one that had lost a packet, and its last heartbeat still said that it was caught up. | Those 1,500. | It ranks lower until it has been caught up for a second. A listener also lets the scheduler run between two accepts. | 17. |
| A chunk of an import is 64 KiB, which a loop applied in one piece of 2 to 5 ms. | 1,070 bad checks in each second of a fill's sending, at 8,000 a second. | Bulk appliers. | 160. |
| Four peers each sent a returning node their logs at a fifth of a core, about 40 MB/s by calculation. | All nodes were late with each other for 0.4 s, the router was 82% busy, and 3,700 checks were bad. | Three times the speed at which the log was written, or 10 MiB/s. | 950, and 125 with the new rank at 6,000 checks a second. |
| A collection marks on every idle thread. | Gaps of 5 to 8 ms, behind a sixth of the bad checks. | One spare thread, and a short kernel slice. | **No gain was seen on one core.** See the end. |

## Giving a core away

A throwaway program in C had a thread that woke at random and worked for 120 µs, for half of one core, beside a bulk thread. The kernel was Linux 7.3. These are the first thread's waits in µs, its own work included.

| the bulk thread | its share of the core, % | p50 | p99 |
| --- | --- | --- | --- |
| none | | 151 | 440 |
| never pauses | 51 | 1,890 | 4,440 |
| runs under `SCHED_IDLE` | 46 | 127 | 4,170 |
| works for 0.5 ms and sleeps for 2, about as before | 19 | 167 | 755 |
| **yields after each 100 µs** | 50 | 127 | 370 |
| that, and all threads have a kernel slice of 700; 300; 100 µs | 50 | 127; 130; 217 | 450; 610; 860 |
| can't pause, and comes in bursts of 6 ms | 12 | 160 | 3,050 |
| that, with slices of 300 µs | 12 | 158 | 1,450 |
| the same work on three threads, with the default slice; with 300 µs | 12 | 162; 162 | 5,590; 4,380 |

The second, third and fourth rows were run once on a busy core, and the others twice on a quiet one.

- **Yielding is better than sleeping on both counts.** It takes all the idle time, and the wait is that of an idle core. Go's sleeps last a millisecond at least, so a sleeper must choose between long pieces and a small share.
- **A low priority is no substitute.** A thread of that kind can lose its core while it holds a lock, and has no floor. [An earlier trial](fresh-memory.md#huge-pages) found the same. A yield happens where we put it.
- **The slice of 500 µs** lies between the two uses: it halves the wait behind what can't pause, and costs yielding little.
- **The number of threads matters more than the slice,** which is why a collection gets only one.

Yields don't keep a process within a CPU quota, so bulk work also sleeps while the process's own CPU clock is over 95% of its cores, or 75% beside checks. That clock counts handshakes and collections too, which the loops' busy time didn't.
On a core that is always full, a yield loses a whole slice, which would leave bulk work 3%. So it stops yielding once it is 25 ms behind its share.

**An import's entry stays whole.** Smaller chunks would have needed no new goroutine. But a shard takes one chunk in each commit, so an import of a few large shards would have been four times slower, by calculation.
A read of an entity that the entry has changed must wait for its end, so the applier stops pausing as soon as one does.

**A secondary that falls behind under load is no bulk work.** If its tasks gave way, a saturated node would go on admitting writes while its secondaries fell ever further behind.

## A change of the schema

A shard takes the events of one version only, so checks fail from when the first shard has changed until every shard and client has.

| step | bad checks for one change | of checks a second |
| --- | --- | --- |
| at the start | 5,300; 8,400 | 8,000 |
| the map comes in a ping, and a node tells its peers at once | 1,240 | 8,000 |
| a refresh is repeated after 2 ms, and not 25 | 610; 1,120 | 6,000 |
| nodes push the news, a check of the old version is refused at once, and a process parses a change once | 390; 450 | 6,000 |

Before the last step, such a check was held for 5 ms and then got a flagged answer. Its event stayed as a hint, and flagged the busy merchants for 0.2 s more.

## Imports beside live traffic

`lately bench --scenario import --import-csv` with 2 million events, three nodes of two cores and 5,000 checks a second spent 16 s on sending, in which the nodes were about half idle. The starting commit was as slow.
A node admitted chunks as fast as they came, its queue passed 30 ms, and it said that it was behind. That lets every node admit ten chunks a second, and the pace took 0.4 s to recover. The cycle repeated about twice a second.

| the gap between a node's chunks | sending took, s | times that a node turned slow |
| --- | --- | --- |
| halves with each chunk | 16.6 | 164 |
| shrinks by 1/16, and grows by 1/4 while the queue is over 15 ms | 15.9 | 151 |
| **shrinks by 1/64, and grows by 1/16 while it is over 8 ms** | 9.7 | 39 |

The second rule passed a model in which a chunk reached the queue with the next round. In a real node it takes about 25 ms, and in that time the rule had overshot by half. With the third, acknowledgements took 42 ms at p99, and checks 7.6 ms.

**Sending doesn't overlap reading.** That would be the next largest gain: reading and comparing took 5.4 s here. But an import changes nothing unless it has found every row good and can tell which are new, and it knows that only at the end of the files.

**The fill late in the bad day** had not ended in 200 s. Much of that was the benchmark's own export, which drew the day's events again on one thread, at about 1.3 µs each: 110 s for a whole day, by calculation. It now has a thread for each load process.
The fill's comparison also copied all recent updates twice, which was a quarter of that stage's CPU, and now filters them in place. It still asked the shards about each event of the last ten minutes, which [a filter now spares](fill-speed.md).

## At the real size

This was before the changes of the next section. These are three runs of each commit in turn, on 32 cores of an AMD EPYC, with six nodes of two cores and 21,200 checks a second:

    lately bench --scenario bad-day --trouble growth,new-disk,new-feature --seed 1 --duration 4s --warmup 4s --ramp 2s --history 20

The later commit also has other work on loss, elections and handovers, so not all of the gain is this design's. About a core was stolen in the first pair, and under 0.7 in the others.

| trouble | good at 0f202fb8, % | lasted, s | good with this design, % | lasted, s |
| --- | --- | --- | --- | --- |
| `none` | 94.2; 99.4; 99.3 | 4 | 99.7; 99.95; 99.94 | 4 |
| `new-disk` | 72.1; 81.3; 75.0 | 6; 5; 4 | 88.3; 85.3; 89.7 | 4; 5; 3 |
| `new-feature` | 84.7; 87.9; 87.3 | 17; 13; 12 | 93.6; 95.0; 95.3 | 15; 12; 11 |
| `growth` | 83.3; 87.7; 90.6 | 23; 21; 21 | 93.6; 97.4; 96.8 | 21; 20; 20 |

**The target of 99.9% is missed in all three,** and `new-disk` and `new-feature` do worse than on the small day, where they had 96.2 and 98.5%. `freeze` and `kill` had 99.6 and 99.4% there, and weren't run at this size.

## Nodes of two cores

**Method.** Three nodes of two cores, on the same Xeon and with the same tracing, had 100,000 accounts, 20 to 50 events of history for each, and 10,000 to 13,000 checks a second. Their clients had three cores, which were 55 to 85% busy.
At 10,000, `new-disk` had 95.8% good. At 12,000, where a node uses 1.3 cores as at the real size, it had 83.7%. Every figure is of one run, and `none` varied from 97.4 to 100%.

**The senders were simply full.** The node that was being rebuilt was 60% busy and held up nobody. Its two peers had its primaries and were 70% busy, with hardly a bad check. Sending took them to 85%, and a quarter of the checks were bad for that time.
Only a third of what they added could yield, which was reading and sending the copies. The rest came with each copy: a TLS handshake, its log since the checkpoint, and freeing files. So a yield protects a check from a piece of work, but not from the queue that forms on cores with no idle time.

Two things made it worse:

- **The sleep didn't limit anything.** It was 1 ms after 0.5 ms of work, so each of four transfers kept a third of a core. A lower limit left the work that was done unchanged.
- **All four fetches went to one sender at a time,** because a node took its shards in order, and after a failover one node leads a whole range.

So bulk work now sleeps after *each* piece while the node is short, a node with checks is short from 75%, which also slows the logs that it sends, and fetches prefer the senders that have the fewest.

| `new-disk` at 12,000 checks a second | bad checks while copies moved, apart from collections | that took, s | bad in the two collections | the row's good, % | its length, s |
| --- | --- | --- | --- | --- | --- |
| a limit of 95%, with fetches in order | 756 | 1.5 | 665; 329 | 92.2 | 3 |
| **a limit of 75%, with fetches spread** | 297 | 2.8 | 599; 564 | 95.1 | 4 |
| that, with a floor of 4% for each transfer in place of 10 | 134 | 2.5 | 193; 25 | 98.1 | 4 |

All three slept after each piece. The limit and the spreading weren't timed apart. The lower floor didn't lengthen the copying, so it can't have been what held it back, and the last two rows are likely two draws of one design. The floor stays.
**The trouble is longer, and its bad checks are fewer in all.** The row also has the failover, which cost 400 to 600 checks.

**`new-feature` showed no gain.** It had 98.4% good in 17 s before these changes, and 97.4% in 21 s after them. The host stole 0.6 and 1.2 cores, and `none` had 99.97 and 98.8%, so the pair can't show a small loss either.
The fill's sending took 2.7 and 3.9 s, with 410 and 830 bad checks. Most of the row's bad checks were elsewhere: 900 to 1,200 for each of its two schema changes, when the clients' cores were full too, and 600 to 700 in collections.

**Wrong guesses.**

| guess | trial | result |
| --- | --- | --- |
| A thread that yields keeps its core looking busy, so it should sleep while no core is free of loops. | [That rule](../experiments/sleeping-beside-busy-loops.patch) and yielding took turns every 230 ms. | No gain: 2,550 bad checks against 2,184 beside copies, and 785 against 230 beside a fill. One core did idle beside a crowded one for up to 6 ms, but seldom. |
| A load's huge pages hold a core. | Samples in page faults. | Three stretches of 2 ms or more in a whole rebuild, on the node that had no checks. |
| Bulk bytes fill a link. | The router's own lateness. | Its p99.9 stayed under 1.2 ms. |
| Bulk work takes the loops' threads during a collection. | It slept after each piece during one, in commit 9b11d6ba. | A collection still cost 25 to 665 checks, where it had cost 30 to 500. The limit of 75% should have much the same effect, so this was taken out again. |

**A collection is now the largest cost.** At 13,000 checks a second with no trouble, each node was made to collect every 0.9 s, with the threads varied in turn. Each row is the mean of 20 or 21 collections, and the same time without one had 17 bad checks, nearly all from one stall.

| Go's threads during a collection | it took, ms | bad checks |
| --- | --- | --- |
| 2 | 28 | 98 |
| **3, as it is** | 21 | 100 |
| 4, which gives it one dedicated marker | 19 | 78 |
| 6, as Go would | 18 | 139 |

Single collections ranged from 0 to 372, so the first three can't be told apart. Marking takes about 10 ms of CPU, and on cores that are two thirds busy that alone makes a queue which outlasts it.
Collections that came by themselves, with 96 MiB to sweep, took 25 to 65 ms and mostly cost 200 to 700 checks. More room for garbage would make them rarer, but lengthen that sweep, which `runtime.GC` runs at full speed. We didn't try it.
A node makes about 2.4 MB of garbage a second at a low load, and no source has over a fifth of it. During `growth`, two of the nodes collected every 8 to 12 s.

**A schema change could still set off handshakes.** A node that leads nothing can't confirm a schema, and a client that asked one then fetched the map by HTTP. One change had 88 such fetches and 1,320 bad checks, where the next had none and 555.
A client now asks up to five times on open connections first.

**`growth` wasn't measured.** It needs two more cores than we had, so the new node shared one with the router, and the host stole 1.7 cores in the only run.
That run did show about 400 fetches by HTTP in the join's first 7 s. Half of their CPU was the watch for a recovery, which takes a preferred primary that doesn't lead yet for a lost one.

## What is left

- **Collections,** as above. They need less garbage or a smaller live heap, since no setting of threads helps.
- **A schema change still costs about 70 ms of all checks.** The floor of this design is a commit and two round trips. To go lower, a shard must take both versions for a moment, and flag the new object for that time. [It now does](overlapping-schemas.md), if the change only adds.
- **A collection on one core** marks for 15 ms, and the kernel gives the marker half of the core while the write barrier slows the loop. That costs 60 to 110 checks at 6,000 a second.
- **A transfer that commits wait for still takes as long as the state is large.** To resume writes in constant time, a lagging secondary would have to acknowledge new entries before it has the old ones, which changes the rules of elections.
