# Garbage collections and the tail

**Decision.** A node recycles the memory that passes through it with each write: frames between peers, and the buffers of entries' data, which the log, the links and
the apply queue share by a count of references. So a busy node allocates little, and no longer collects every 3 s.
A node that has checks [starts each collection itself](long-turns.md#collections), [only once](#rare-since-it-cant-be-made-cheap) its garbage nears a sixteenth of its budget or 512 MiB.

## The problem

The [event loops](event-loops.md) used less CPU than the design before them, and had a longer p99. Whole runs differed so much on a shared host that no trial stood out. Two changes of method found the cause:

- **Variants alternated each second within one run,** so that both met the same host. We compared the medians of their seconds' p99.
- **`perf` sampled the nodes' cores all the time, and we kept only the samples from episodes of slow reads.**

Every collection began an episode of 30 to 100 ms, although it marked for only 12 ms and swept for 6. A node on two cores has two loops. The collector's worker takes one core from them for a kernel time slice of 4 ms at a time,
and the loop that lost its core holds its claimed connections meanwhile. Three nodes collected about once a second between them, so the episodes held well over 1% of the checks.

## What allocated

A node allocated 43 MB a second at 14,000 checks a second:

| share | what | cure |
| --- | --- | --- |
| 32% | admitted entries, which could not return to their pool while any overlay of pending events pointed into them | an overlay copies the few bytes that it needs |
| 21% | a copy of each frame from a peer | frames and their buffers are pooled, and counted by reference |
| 14% | outgoing messages | they live in the pooled frame |
| 9% | the data of each round | one counted buffer for the round |

A node's allocations for a check fell from 3.3 to 1.5. The episodes that remained had no collector in them. They showed one idle core, and that led to the [last changes to the loops](event-loops.md#few-connections-at-a-time).

## Wrong guesses

Each of these was tried alone while the collections went on, and none cured the tail: yielding after each turn, binding loops to cores, keeping both loops in the poller, and spinning before a sleep.
A node still had about 45 waits of over 2 ms for a core in each second.

## The price

A buffer that is released too early is overwritten while a log write or a link still reads it. So package `refcount` is the only way to share one, and the simulator runs the same pools. The first thing that it caught was its own judge,
which had kept an entry without retaining it. The race detector found another slip: a user that was not the last read the buffer's length after letting go of it.

## Rare, since it can't be made cheap

On [the bad day](the-bad-day.md), six nodes collected 40 times, and that alone missed the target. [A trace](a-core-for-each-loop.md#method) showed a collection of about 8 ms of CPU, spread over 15. It stops each loop at least four times, wherever that is,
and the markers take its core for up to 4 ms meanwhile.

Three nodes of two cores were each made to collect once in every period of a variant, at 18,000 checks a second on an Intel Xeon (family 6, model 207). The cells are bad checks for one collection, from two runs of [one patch](../experiments/turn-orders-and-collections.patch).

| during a collection | first run | second run |
| --- | --- | --- |
| three threads for Go, and unbound loops | 100 | |
| **three threads** | 90 | 70 |
| four; six | 80; 110 | |
| one loop keeps a core and doesn't apply, and all other threads get the second core | 205 | |
| a goroutine that naps keeps the spare processor, so that no idle marker runs | | 170 |
| the loops yield after each turn, so that they mark between turns; with that goroutine | | 110; 145 |
| that, with no spare thread | | 205 |
| the loops pause for 4 ms, and both cores mark | | 170 |

**Every way of pacing it was worse.** Our reading is that a longer marking means longer with the write barrier on, and that the syncer and a stopped loop then wait for the one spare thread.

So collections had to become rare, by the removal of the timer and by more room. But the sweep grows with the garbage, and `runtime.GC` does it badly: it sweeps beside the background sweeper, and wakes a third thread after each span.
Lowering the trigger for a moment starts the same collection without that. In one run at 16,000 checks a second, with garbage in objects of 0.25 to 2 KiB:

| garbage | started by | bad checks |
| --- | --- | --- |
| 96 MiB | `runtime.GC` | 170 |
| 384 MiB | `runtime.GC` | 410 |
| **384 MiB** | **the trigger** | 155 |
| 384 MiB | the trigger, with six threads | 195 |

**The price is memory:** up to 384 MiB of garbage in a node with a budget of 8 GiB or more, where it was 96. That is within the working memory that the manual asks for. A node also no longer hands the decision back to Go in a second with much garbage,
which started a collection on every thread in the midst of a trouble. The heap's limit still holds.

**A node that returned collected seven to nine times** in its first second or so, while its heap grew from a few megabytes. It now starts with a quarter of its room. In one run it then collected three times within 15 ms of its start, and once five seconds later.

We had hoped for one collection in an hour, but no allocation is for a check any more, and what is left has a long tail. At 25,000 checks a second, the largest sources were oversized frames of tails (4.5 MB a second), the growth of the log's
index (1.0), the heads of checkpoints (0.8), views (0.3) and heartbeats (0.2). The index now doubles, which by calculation saves three fifths of its share, and those frames keep their buffer.
At the real size a node still makes 2 MB a second in its first minutes, so one with a large budget collects about every three minutes. In three short days, no node that stayed up collected at all.
