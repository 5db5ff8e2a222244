# Long objects can live on disk

**Decision.** A disk read for each entity keeps a check's p99 under 3 ms on a quiet machine, so objects on disk were worth building. The chosen design is sorted, immutable files,
with updates that wait in memory and are replayed at a read or a merge. [Deferred updates](deferred-updates.md) has what was built. All figures here but those of `lately bench --workload year` are from throwaway prototypes.

## The problem

Fraud models ask about 30, 90 and 365 days, and most cards are idle for days. With a card issuer's traffic, a year took 6,118 B an account in the engine, for one copy. For 60 million accounts
that is 1.6 TB of memory to buy, for only 390 checks a second.

The benchmark's `year` workload has that traffic. With 30,000 accounts, a node was resident at 7,900 to 9,500 B an account, which includes the process's fixed memory.

## Designs

| for an account | memory | reads a check | written a day | verdict |
| --- | --- | --- | --- | --- |
| Load an entity at a write, and keep it for 10 minutes (simulated) | 69 B, plus short objects and keys | 3.5 on each copy | 6.6 KB | Applying would wait for the disk. |
| The same, kept for a day (simulated) | 2,330 B | 1.2 on each copy | 1.3 KB | Caching doesn't pay, since 40% of checks find a card that was idle for a day. |
| **Deferred updates** | 320 B | 3.8, on one copy | up to 19 KB | Chosen. 447,000 checks and the final digests equalled those from memory. |
| Deltas that are folded by time (estimated) | about 300 B | 3.8 | the same | Each object would need a second meaning, and full sets, lists and first sightings depend on order. |
| Pebble 2.1.7 with a merge operator | 1,100 B | 1 to 2 blocks an entity | 2.2 KB | An update took 5 µs instead of 1. It blocks its caller, and can't run in the simulator. |
| Coarser buckets and compression | 4,100 B at best | 0 | | Hashes and amounts don't compress. |

The prototype of deferred updates showed two traps. Replaying an update at the present stamp, and not its own, gives other answers. And a load derives `overflows` from the records
that it sees, so a full set on disk answered as complete.

## Disk reads in a running node

That prototype measured the engine and the disk apart. [This patch](../experiments/disk-reads-in-checks.patch) puts the disk into a real node. It parks each entity's questions, and submits a direct read by Linux AIO.
An eventfd in the loops' poller resumes them. Half of the reads take 4 KiB, and one in a hundred over 30 KiB. Each node also reads and writes 30 MB/s, as a merge would.

Three nodes with one core each shared one virtual disk, with their logs. They served 1,875 checks and 12,500 events a second to 30 `service` callers, for 7 s a run. No answer was wrong.

| two runs each, in turn | from memory | with disk reads and merges |
| --- | --- | --- |
| a check's p50, ms | 0.59, 0.59 | 0.91, 0.80 |
| **p99** | 1.44, 1.38 | **2.62, 2.18** |
| p99.9 | 2.62, 3.39 | 8.96, 4.35 |
| the worst second's p99 | 1.70, 2.11 | 4.35, 2.69 |
| an acknowledgement's p99 | 41, 41 | 41, 41 |
| the servers' CPU for a check, µs | 458, 440 | 622, 582 |

A first try had the nodes and the load on two cores, and a disk that other work kept busy. Its p99 was 9.5 to 13.8 ms with disk reads, and 5.8 to 13.8 ms without. So a busy machine misses the target.

**What this doesn't show.** The runs are short, and the file had 1 GiB, which the host may have cached. Answers still came from memory: decoding and replaying took the first prototype about 35 µs more a check.
With that, a core would answer about 0.7 times as many checks (calculated). Network volumes weren't tried.

Outside a node, the same reads gave these results.

| choice | result |
| --- | --- |
| AIO or io_uring | 21 to 26 µs of CPU a check at 5,000 checks a second, for either. Docker blocks io_uring by default. |
| 32 goroutines with `pread` | 184 to 209 µs |
| An unpaced, buffered merge that deletes its old files | a p99 of 38 to 63 ms, so merges must be paced and reuse files |
