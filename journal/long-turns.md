# The time between two polls

**Decision.** A loop moves to another core only if a loop that is *working* has its own. A node that has checks starts its garbage collections itself, at most once a minute, and makes less garbage for each shard.
Loops are now [bound](a-core-for-each-loop.md) instead, and collections are [rarer](collections.md#rare-since-it-cant-be-made-cheap).

## The problem

A check's query, its `Forward` and its `Confirm` each wait until a loop polls. With nothing wrong, three nodes of two cores at 10,600 checks a second with TLS had a p99 of 2.2 ms, a p99.9 of 7.9, and a worst second with a p99 of 24.

We expected long steps: rounds and ticks over all shards, and slices of applying.

## It wasn't work

[A probe](../experiments/timing-turns.patch) timed each *gap*, from the end of one poll to the start of the loop's next, with the thread's CPU time and its switches. The table has the thousandths of a node's time at which a loop's gap had over 1 and over 2 ms
still to run, which is the chance that a packet which only that loop can take waits so long. These are single runs of 35 and 20 s on quiet cores of an Intel Xeon (family 6, model 207), whose other cores did other work.

| during the gap, the thread | before: over 1 ms | over 2 ms | after: over 1 ms | over 2 ms |
| --- | --- | --- | --- | --- |
| ran | 0.7 | 0.03 | 1.4 | 0.00 |
| was preempted | 1.7 | 0.27 | 3.1 | 0.25 |
| slept, or moved itself to another core | 3.6 | 1.41 | 0.7 | 0.10 |
| lost the loop to another thread | 1.6 | 0.71 | 1.2 | 0.10 |
| **any of those** | **7.1** | **2.27** | **4.9** | **0.21** |
| the checks' p99.9 and longest wait, ms | | 7.9, 36 | | 3.7, 7.5 |

The first run also moved memory into [huge pages](cheap-shards.md#huge-pages) for its first seconds. The second has all the changes below, and kernel slices of 0.5 ms.
A tick over 192 shards takes under half a millisecond, ten times a second. So we didn't split ticks or rounds. The kernel's `sched_switch` events, laid beside the long gaps, showed two causes.

## A loop that moved behind the other

[Loops keep off each other's cores](event-loops.md#what-it-was): one that finds itself on another's last core moves. But the other was usually asleep, and then woke on the free core. So the first left an empty core for a busy one,
and waited there for the kernel's slice of 2.8 ms. The empty core couldn't take it back, since its affinity is restored only once it runs.

These variants took turns every 230 ms within one run of 55 s, with about 78,000 checks each:

| | thousandths of the checks over 4 ms | over 8 ms | of the time, with over 2 ms of a gap to run |
| --- | --- | --- | --- |
| before | 5.1 | 1.7 | 3.9 |
| loops never move | 8.5 | 3.5 | 4.0 |
| **a sleeping loop keeps no core** | 1.0 | 0 | 1.6 |
| kernel slices of 0.3 ms | 1.5 | 0 | 1.6 |
| both | 0.2 | 0 | 1.3 |
| both, with slices of 0.1 ms | 2.2 | 0.4 | 2.1 |

The checks over 8 ms come from a few collections, which fell on the variants by chance. On six nodes of one core, shorter slices gained nothing by themselves.

## Collections

Nearly all gaps of over 4 ms came in the second of a collection, and each node had one every 20 s. It marks for about 12 ms, on every thread that Go has to spare, and a loop then gets only its share of a core.

Each node was made to collect once in each turn of a variant. The cells are the checks that one collection adds, over 4 and over 8 ms:

| | two cores, 10,600 checks a second; two runs | one core, 8,000 a second with 1 ms between zones |
| --- | --- | --- |
| as Go does it | 48, 13; 54, 12 | 93, 45 |
| **with one thread more than the loops** | 31, 5 | 24, 10 |
| with one loop fewer, and one thread for each core | 19, 2; 39, 16 | the same thing |
| that, once the surplus loop has parked | 22, 8 | |

The last three can't be told apart, so the simplest stays. A profile of the marking is flat.

That leaves making them rare. A node made about 5 MB of garbage a second, nearly all of it for each shard and none for a check:

| MB a second, in one profile | what | cure |
| --- | --- | --- |
| 0.9 | Watching its readiness built the node's whole report four times a second. | It asks the host whether any copy waits or has changed. |
| 0.5 | Each heartbeat chose every shard's holders in new slices. | They are on the stack. |
| 0.6 | A scrape of the metrics in each second, by the benchmark. | The list of each shard's objects is allocated once. |
| 0.7 | New views for renewed leases, heartbeats, and the log's index. | None. |

At 22,000 checks a second a node now allocates 1.5 objects for a check, where it did 2.8. Collections used to follow the last second's rate of garbage, so one quiet second brought the next one forward.
A node with checks now waits for a minute, or for two if it has one core, unless 96 MiB have gathered. In a second with much garbage it leaves the decision to Go again.

## What is left

- A collection still delays 5 to 10 checks past 8 ms, and many more near capacity.
- What remains of the long gaps is a loop behind a checkpoint, a scrape or the syncer, for a slice or two. The kernel often wakes such a thread on a loop's core while the other is idle.
- Near capacity, at 22,000 checks a second on a disturbed machine, neither an answer budget of 0.3 ms nor longer slices of applying shortened the tail.
- A fleet's node no longer takes stolen time for the work of other processes. On 96 machines that had paced the very nodes that were slowest.
