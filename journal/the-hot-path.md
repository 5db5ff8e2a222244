# The hot path of a check

**Decision.** Keep the design, and take out the work that it did twice. A primary works out its quorums once, the applier treats an entry's live batches as one and gives each update its claim,
and a reply stays in one place. A node also keeps the start of Go's heap in huge pages.

**The aim was to halve the pure parts, and it is missed.** The code takes a tenth off them, and the huge pages a twentieth off a whole node on a Xeon, though nothing that we could see on a Zen 3. 768 shards still cost 1.6 times what 24 do, where the aim was 1.1.
No design that we could find halves them: [the bounds](#what-stands-in-the-way) show what each would leave.

## The problem

A check cost three nodes [210 µs](cheap-shards.md#where-a-check-goes), and six times Valkey's capacity needs about 95. On [the bad day](the-bad-day.md), the sale and the bot lose their checks for lack of headroom.

## Measuring

Unless another is named, figures are from an Intel Xeon (family 6, model 207), shared with other work. It has no hardware counters.

`internal/proof/roundbench` runs the pure parts of three nodes on one core, at 24,000 checks a second with 50,000 accounts. For a comparison, [a patch](../experiments/alternating-builds.patch) gives several builds turns of 25 ms
on one core, and reads the thread's CPU clock. Equal builds then agree to 1%, while the figures of two comparisons differ by 10%. So compare only within a table.
Callgrind counted instructions over 4,800 checks, in a state so young that many updates make a record.

Real nodes were three of two cores, with the bad day's network, under `perf`.

## The hot key costs nothing more

We expected an answer to grow with its entity's pending updates, or with its set. It doesn't: a check took 91.5 µs when 40% of them were one merchant's, and 92.6 when none were. A profile of real nodes in the sale had nothing of the merchant's either.
A busy entity's overlay keeps running totals, a large set's tree has counts, and a batch is forwarded as bytes. `TestABusyEntitysEventsAreEachJudgedOnce` now pins the first.

Reading that code did find three things:

- **A wrong answer.** A busy entity's set [could count a member twice](bugs/a-busy-set-counts-a-member-twice.md).
- **A wait.** A read waited for the end of a large entry that had changed its entity, so that a position has one answer. In a sale each entry of the merchant's shard is large, and the wait stops an event loop.
  A check that counts pending updates counts the rest of that entry anyway, so it no longer waits. That wasn't timed.
- **Each event was judged twice:** as its check's own, and again once it was admitted.

## Following the bytes

This is what happens to the update that a check brings. The floor is one of each for every copy.

| | on the primary | on a secondary | now |
| --- | --- | --- | --- |
| its batch's header is parsed | 7 times | 2 | one fewer on each |
| its key is hashed | 10 times | 2 | one fewer on each |
| its ID is looked up, apart from other checks of its entity | twice, or three times for a busy entity | once | twice |
| it is copied, before any sealing | 13 times | 4 | the same |
| something is allocated | never | never | the same |

These are counted from the code. Each of those steps takes 50 to 250 instructions, of a check's 336,000. So the repeats, which looked like the waste, are under a tenth of it.
A secondary already held a tail as opaque bytes and dropped it by a watermark, and a sequence's items were already copied into an answer as they lie.

A node still allocates for each heartbeat, and while buffers grow: 230 bytes a check at this rate. `TestNoPartOfACheckAllocates` pins that.

## What each change gains

Each row includes those above it.

| change | µs a check | answering | the host's steps | applying | instructions |
| --- | --- | --- | --- | --- | --- |
| `5242fe46` | 90.4 | 30.8 | 22.8 | 34.2 | 336,000 |
| A primary lists its least majorities when the voters change, and keeps its holders as sets of bits. It had asked about twenty times for each answer, through closures and searches of the roster. | 86.4 | 30.1 | 19.9 | 33.9 | 324,000 |
| An entry's live batches share a slice of the applier, since each check's event is a batch. The applier makes an update's claim from the hash that it has, where each copy had parsed and hashed the entry again. | 82.1 | 30.5 | 19.7 | 29.4 | 304,000 |
| The reply lies in the check, and an operation is decoded where it waits. A busy overlay judges each event once. | 81.3 | 28.5 | 20.2 | 30.2 | 297,000 |

In profiles of real nodes at 15,000 to 16,000 checks a second, forwarding the tails went from 14.3 µs to 9.7, and the claims from 3.0 to under 0.9. Those are single runs, with other changes between them.

When a node's tails filled their half of the mark file, about once a second, it cleared all 3 MiB within a step. By the profile that took half a millisecond. It now overwrites only the live records.

## Huge pages for Go's heap

A check touches about a hundred small objects of its shards and connections, and applying pushes their pages out of the TLB. Many systems give Go's heap no huge pages, since it doesn't ask for them.
[An earlier try](cheap-shards.md#huge-pages) moved all memory while the node served, stalled it, and saw no gain between whole runs.

This time one node at a time had its heap moved from outside, in the midst of a run at 15,000 checks a second. The cells are the CPU of its loops, as a share of that of a node which was left alone.

| what was moved | first node, before and after | second node |
| --- | --- | --- |
| the whole heap, 160 MB | 0.96; 0.90 | 0.94; 0.89 |
| its first 32 MB | 0.95; 0.90 | 0.99; 0.95 |

Without sockets, it took a check from 90.6 µs to 83.9. Go allocates from the lowest free address, so what lives long lies at the start.

**On a Zen 3 no gain showed.** `70457723` and `805203e5` ran in turn, four times each, on three nodes of two cores at 16,000 checks a second. The host stole 3 to 11 cores in six of those runs, which voids them.
The other two took 312 µs a check without huge pages and 314 with them. Those nodes were 83% busy, and whole runs at a fixed load [hide most of a gain](cheap-shards.md#measuring), so this neither confirms the Xeon's figure nor refutes it. The comparison within one run was not made there.

| option | why not |
| --- | --- |
| Advise the whole heap at the start | Each fresh 2 MB would then be faulted in by whichever goroutine allocates, and that holds a virtual machine's core [for 5 ms](fresh-memory.md). |
| Move it once, at the start | Go splits the pages when it hands memory back, as it does after a replay or an import. |
| Move it while serving | A block took 2 to 4 ms. Each of the runs above had failed checks, which we put down to that. |
| **Move the first 32 MB, each second in which the node has no checks** | A node's resident memory may be up to that much larger. One that gets checks within a second of its start gains nothing until it next has none. |
| The program's text too | It gained nothing. The loops' time outside the kernel was 3.67 times that inside it before, and 3.65 after. |

## What stands in the way

A query takes roughly 25,000 instructions, an update 2,400, and the core runs 3.5 to 4 of them in a nanosecond. No line of the source has 2%. So we left whole parts out, to see what the best design of each could gain. None of these builds is safe.

| left out | µs a check | the design that would come near it | why not |
| --- | --- | --- | --- |
| nothing | 90.6 | | |
| the tail: no batch, holder or confirmation | 75.3 | One run of batches for each pair of nodes, confirmed by one number | A secondary must still test each shard's epoch and store its bytes, so we estimate 9 of the 15 µs. A gap, a refusal and a handover would need today's code as well. |
| the pending list and the overlay | 78.1 | Applying an update on the primary when it is admitted | A shard's state would hold what isn't committed, and a failed entry would have to be undone. |
| the prefetching outside the engine | 94.5 | | It still pays. |

Applying is another 34 µs, of which the engine alone needs 20, after [four rounds](engine-misses.md). With the tail, the overlay and all but that floor gone, 49 µs would remain, which is over half.

These smaller designs were only sized, from the count of instructions:

| design | the most that it could save |
| --- | --- |
| A query's questions compiled once for each schema | 1%. Parsing and checking three questions is about 700 instructions. |
| One pass over an admitted batch, for its validation, the list of hot entities and the pending list | 1% |
| Forwards and Confirms in fixed-width fields | 1%, for longer datagrams |
| Merging the updates of one entity | Nothing for most, since an entry seldom has two. The sale's merchant takes about 1% of a core on each copy. |

**Shards.** An entry costs its three nodes 25 µs, or 21 with huge pages, where it cost 28.

| µs a check | 24 shards | 768 | ratio |
| --- | --- | --- | --- |
| `5242fe46` | 66.7 | 114.1 | 1.71 |
| with the changes above | 60.8 | 103.0 | 1.69 |
| and huge pages | 56.8 | 92.7 | 1.63 |

So most of an entry's cost is not the TLB. It is the cache: an entry visits its copies eleven times, and each visit loads dozens of lines. [The designs that would cut the visits](cheap-shards.md#what-stands-in-the-way) are as they were.
Starting with few shards and doubling them remains the way to 1.1.

**The longest steps** are now those with a heartbeat, which review every copy: 0.6 to 1 ms with 192 shards, where a step's p99 is 0.25.

## Sets of holders that can't be stale

The primary's sets of holders began as a cache that five callers had to refresh, and a stale one would have called an event pending that no majority held. `tail.Holders` now owns the roster, the peers and their names, so only its own setters can change an input.
An answer still reads two fields. An assertion in the simulator would have covered only the paths that its seeds take.

One input had no caller at all: the node's own name, which changes when the node finds that it was rolled back. That was harmless, since it then resigns, and only a serving primary relies on holders. The name is now fixed when an epoch begins.
