# Garbage collections and the tail

**Decision.** A node recycles the memory that passes through it with each write: frames between peers, and the buffers of entries' data, which the log, the links and
the apply queue share by a count of references. So a busy node allocates little, and collects [at most once a minute](three-nodes.md#the-tail) if its garbage fits 128 MiB, where it did every 3 s.
A node that has checks now [starts each collection itself](long-turns.md#collections).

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
