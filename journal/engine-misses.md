# Fewer cache misses, and a short way for live updates

**Decision.** Objects stay in their records up to twice the size, every first touch of a page is part of a burst of prefetches, an ordinary
live update skips the checks for history, and the binary is built with a profile. The aim was 0.7 of the second release's time for an update and for a
check. **It was missed:** both take about 0.8 ([figures](earlier-figures.md#against-the-second-release)).

## Measuring

The earlier paired benchmark switched variants inside one binary, so it could compare neither two commits nor two compiler settings. `enginebench` starts
each build as a process on the same recording, and gives them turns of 12 rounds on one core. The old engine took between 540 and 1,170 ns an update in these
runs, depending on the machine's other work, while ratios between the same two builds stayed within about 2%. At the end it compares outcomes and digests.
Cachegrind counted instructions on 12 of the 192 shards, and `perf` sampled the clock, since the machine has no hardware counters.

## What limits an update here

A probe in C on 2 GB of memory, in huge pages:

| | ns |
| --- | --- |
| a miss that the next one depends on | 400 |
| one lone prefetch of a new page, in the midst of other work | 200 |
| the same in a burst of 64 | 30 |
| each further line of that page | 8 |

My reading is that the host backs the guest's huge pages with small ones, so that each new page costs a nested page walk, which also stalls a prefetch.
An update touches a slot, a line of the ID index and a record, and with 8 updates to an entry, by my count, about 1.6 pages of its shard's own data. Bursts of those
prefetches were 30% of an update's time, and no other function had 3%. Loads, `PREFETCHW`, `PREFETCHT1` and `PREFETCHNTA` were no faster in the probe.

Two tests told me what else matters. Prefetching 256 useless bytes more of each record cost nothing, and 300 useless additions cost 5.6%. So pages and
instructions count, and lines don't. Leaving parts out showed their shares: the ledger 8%, trees 21%, and writes within the record 25%.

## Each change by itself

Each ratio is to the build just before, for Tallowmere at node share unless it names a workload.

| change | an update | a check; with its event |
| --- | --- | --- |
| the trees' prefetches in bursts, and a record's last line with its first | 1.00 | |
| counters inline up to 1 KiB and sets up to 2 KiB, in place of 512 and 1,000 bytes | 0.92 | 0.92; 0.93 |
| the allocator finds its lowest slab through a second level of bits | 0.995 | |
| slabs list their free blocks in bitmaps, and caches trade in batches | 0.98 | |
| the first pages of the table of trees lie in the shard, and no closure is called before a leaf changes | 0.99 | |
| the short way for live updates, a leaner parser, and flat loops in the look-ahead | 0.96 | |
| `writeObject` tries its edits in place first, and the editor is filled in place | 0.97 | |
| the reads' look-ahead covers trees and the event's members, for all its queries together | | 0.93; 0.81 |
| it prefetches all of the shard's hot lines | | 0.98; 0.94 |
| the ledgers' newest spans and the objects' sizes lie on the shard's page | 0.97 | |
| records are prefetched up to 4 KiB, not 2, with three stray lines | 0.99; `game` 0.93 | 0.99; 0.98 |
| both lines of a tree's header are prefetched | 1.00; `api` 0.97 | |
| trees are fetched for 16 updates at a time, not 64 | 0.99; `api` 0.96; `game` 0.94 | |
| the guided build | 0.96 to 0.98 | 0.97; 0.99 |

The first row gained nothing by itself. I kept it because the reads' look-ahead and the fetching by sixteen are built on it. Instructions fell only from
2,935 to 2,585 an update. The guided build recompiles every dependency, which took four minutes of CPU from a cold cache, so the tests build without it.

**The larger objects were first measured wrongly.** I made their state by moving small trees back into their records, which left no expired rows. When
the state grew by itself, the changes up to the allocator's gave 0.96 on a quiet machine, where I expected 0.90. I suspect the counters of five minutes: one may hold an eighth more
than it keeps, which comes to just over the limit. An object is now trimmed before it is promoted. I didn't time that by itself.

A promoted object is split into leaves at once. As one large leaf, it let a single write trim far more than a leaf's worth of a stale set.
The limit of 1,020 bytes keeps a counter within the 512 rows that the second release accepts. That release loaded a state of the larger objects, replayed
the trace, and ended with the same digests; it was 7% slower on it.

**A quiet machine gains less.** Before the last three changes to prefetching, the guided build's update took 0.83, 0.93 (`api`) and 0.95 (`game`) there, and
Tallowmere's check 0.93. The busy machine then gave about 0.82, 0.94, 0.96 and 0.86, unguided. The final code has not been timed on a quiet one.

## What didn't help

| tried | result |
| --- | --- |
| groups of 128 updates | 2% slower |
| groups of 32 | 5% slower, but `game` 7% faster, which led to fetching trees by sixteen |
| comparing six slots without a branch | the same: 46 more instructions for one misprediction less |
| narrow stores in place of reading, masking and writing a word | 0.5% faster; kept, since it no longer reads the bytes before a row |
| a second, leaner search for a record's section | about 10 fewer instructions; dropped |
| adding a counter's rows four at a time | checks 1% faster; dropped |
| following a member's leaf to its old bucket in the set's counts, and prefetching that too | Tallowmere 1% faster, `api` and `game` 3% slower |
| `GOAMD64=v3` and no bounds checks, on top of the guided build | 3% faster; not safe to ship |

I expected the hand-written short way to save a third of the instructions, and it saved a tenth. Go spills every live value at each call, tests for a
write barrier at each pointer that it stores, and builds a struct literal on the stack before copying it. Only one function without calls would avoid that,
and it would have to repeat the logic of every kind of object.

The short way also cost one bug. It read the schema for an empty entry of a copy that had none yet, which the simulator found.

## The restart gained nothing

A replay has long entries and few entities, so its data is in the cache and there are few misses to save. In that shape (200,000 accounts, no history,
500,000 events a second) an update takes 0.97 of its old time. A restart with 3 GB of log took 6.4 s against 6.0, in one run each, with the request path changed as well.
In the engine, fresh pages from the kernel take 14% of that shape's time, and rebuilding the growing ID indexes 6%. Doubling an index while nothing expires would
save perhaps half of the second, but leave it up to twice too large afterwards. I didn't build it, since it would not reach 5 s.

## A fourth round

This one ran on Zen 5 virtual machines, where the code above took 0.86 of the second release's time, 0.91 for `api` and 0.81 for `game`, on that release's
recordings. **0.7 is still missed.** Bursts of prefetches were a fifth of an update and trees another fifth, and no other function had 4%.
*Growing* is a recording of 200,000 accounts and 400,000 events a second in which no ID expires, as in a short benchmark or a replay.

Each ratio is from one unguided run on a busy machine, to the build just before.

| change | an update |
| --- | --- |
| an ID index gets half as much room again while no ID expires | growing 0.94; `game` 1.00 |
| an item's size is found without a branch | growing 0.99; `game` 0.98 |
| a tree's header names its last leaf, for the prefetch | 1.00; `api` 0.98; `game` 0.98 |
| sets inline up to 4 KiB, not 2 | 0.98, and 35 bytes less for an account after a day |
| counters inline up to 510 rows, not 1 KiB | not timed by itself; it gives all tables one rule |
| an applier takes its own cache of blocks without the shared lock | not timed by itself; spinning on locks was 2.6% of a replay on 8 cores |
| a pending member is judged without scanning an inline set that can't be full | `api`'s check with its event 0.97 |

**Larger tables cost some reads.** A window of an inline set is a scan, where a tree has counts. `api`'s check with its event had taken 0.88 of the release's time,
and took 0.92 to 0.95 after the last row.

**The roomy index first cost 3% of the IDs' memory for good.** Only the emptiest were rebuilt when expiry began, and at the size for a growing table.
The sweep now rebuilds any that is under 61% full, to about 70%. The change helps only a shard's first 10 minutes, a sharp surge and a replay from empty.

Larger limits also kept the tests' objects out of trees. The tests' main copy now has a low limit, and the property test compares it with one that has the real limit,
as an upgrade does. The second release loaded the new states of all three workloads, replayed their traces, and ended with the same checksums.

| tried | result |
| --- | --- |
| a record that moves gets a sixteenth more room | 0.99; growing 0.97 to 1.00; `game` 1.03 |
| caches of 128 blocks, refilled by 16 | 0.99 |
| one prefetch for an address in place of two equal ones | 1.00 |
| slots before ID lines in their burst | 1.01 |
| records prefetched up to 8 KiB | 0.99 to 1.01 |
| a profile of the engine alone to guide the build | 1.01; growing 0.99 |

## What is left

- **Larger entries.** About a fifth of the pages that an update touches are its entry's, so secondaries that apply less often would save most of those.
- **Trees.** A write to a large set visits two trees, and the second twice.
- **Late items.** A run can be parsed only from its oldest item, so placing a late one takes 3 to 6% of applying. Items that parse backward need a new format.
- **Fresh pages.** While a node grows, the kernel's clearing them is 13% of applying on these machines.
