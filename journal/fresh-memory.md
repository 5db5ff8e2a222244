# Fresh memory and bursts on a loop's way

**Decision.** A node that answers checks, and [has no core free](three-nodes.md#the-tail), grows its pool in small pages. A fleet's log is written past the page cache. In a small cluster, new segments are filled with zeros in step with the log. Checkpoints keep step with it too.

## The problem

A throwaway prototype carried the fleet's full load on one machine with a small population. With the full population's keys its p99 was 9 and 229 ms, and two more runs collapsed.

The host of a virtual machine takes back the memory that its guest leaves free. The first touch of a small page then costs about 10 µs, and that of a huge page 5 ms, during which the core does nothing else.
At a quarter of the full load, with new entities arriving, a profile had 1.7% of the nodes' cores in those faults. At the full load that is about 6%, and a check meets four cores. So one check in five waits for up to 5 ms.

The figures here are from an AMD Zen 5 virtual machine with Linux 7.3, whose other cores did other work.

## Huge pages

Six threads that each wake every millisecond shared a core with one that faulted in 2 MiB every 15 ms. This was a throwaway program in C, run twice:

| the faulting thread | its CPU for 2 MiB, ms | how late the others woke at p99, ms |
| --- | --- | --- |
| does nothing | | 0.2; 0.5 |
| takes a huge page | 5.1; 5.2 | 5.2; 5.4 |
| that, at nice 19 | 4.0; 4.3 | 3.7; 3.9 |
| that, with a kernel slice of 100 ms, so that others preempt it | 2.9; 3.1 | 3.1; 3.6 |
| that, under `SCHED_IDLE` | 4.7; 4.6 | 1.0; 3.8 |
| **takes small pages** | 1.4; 1.6 | 0.3; 0.4 |

Some pages had just been freed by other programs, and cost little: a third of them in the fourth row. Small pages come from such leftovers far more often, which is why they were *cheaper*.

The prototype used `SCHED_IDLE`, and we had expected to keep that. It doesn't reliably give the core up. It is also dangerous: on a saturated core the thread would hold the lock of the address space for seconds, and Go's heap could not grow.

Small pages cost address translation. In `BenchmarkWorkload` with 400,000 accounts, run side by side twice, an update took 415 and 491 ns with small pages against 422 and 480, and a check's questions 3.3 and 3.8 µs against 2.8 and 3.2.
A node with gigabytes will lose more. So huge pages stay wherever no check waits for them: while a node loads or imports without answering checks, and where another loop has a core. The range stays advised, and `khugepaged` may merge it later.

Three nodes on one core, with 20 million accounts' keys and 1,875 checks a second, one run each:

| | check p99, ms | p99.9 | the nodes' µs a check |
| --- | --- | --- | --- |
| huge pages | 7.0 | 10.5 | 300 |
| small pages | 2.1 | 5.8 | 258 |

## The log

A node of the fleet logs about 1.4 MB a second, all into fresh pages of the cache, and 96 nodes keep over 12 GB there. A throwaway program wrote and synced every 20 ms, so with cold caches. These are µs of its own CPU, on ext4 without a journal:

| | 300 bytes | 40,000 bytes |
| --- | --- | --- |
| through the cache | 144 | 154 |
| that, evicting behind it | 122 | 167 |
| **`O_DIRECT`, and `fdatasync`** | 90 | 114 |
| `O_DIRECT` and `O_DSYNC` | 100 | 102 |
| that, into blocks that were only allocated | 99 | 139 |

[An earlier measurement](log-and-writeback.md) found no gain, with a write every millisecond.

The price is that entries are read back from the device: for a peer that was away, and at a restart. A node of three shares all its shards with each peer, and a shard's entries lie scattered, so a peer's absence of 30 s could cost tens of thousands of reads.
In a fleet a peer needs one or two shards from each node, and so at most 2,500 reads. Those two figures are calculated. So only a fleet's nodes skip the cache, and only for batches of up to 256 KiB.

A direct write must be of whole blocks, so it rewrites the end of the batch before. The page cache did just the same, and the bytes are equal, so a torn write harms nothing that was acknowledged.

**New segments** were filled with 16 MiB of zeros at once, through the cache, for about 14 ms of CPU. Logs grow alike, so 96 nodes did that within a second or two. Direct writes from one buffer take 2 ms, and now keep step with the log: three bytes of zeros for two of records.
Not filling them costs 17 ms a segment by the table's last row, and more on a file system with a journal. A fleet's nodes pay that, until their segments are reused: the zeros took 96 nodes' writes from 133 MB a second to about 260.

## Checkpoints

The prototype's one run with checkpoints collapsed. The schedule explains that. After a start or an import, all of a node's copies fall due at the same moment, and on all nodes alike.
They were spaced by a twelfth of the tail each, but were overdue after half a tail. So the last six ran back to back at half a core, on each of the six nodes that share a core.
The others rested for at most 8 ms after each half millisecond, which for six nodes is still a third of the core.

| option | verdict |
| --- | --- |
| Start the first round of checkpoints early, so that they are never due together. | A node would write checkpoints from its first seconds, however large `--log-tail` is. |
| A random tail for each node. | One node at half a core is already too much. |
| **Space them by what is left until each is overdue, and write each in step with the log.** | Chosen. The writer lengthens its rest while it is ahead, up to 64 ms. |

By calculation a fleet's node then gives its first checkpoints under 1% of a core, for about 45 s. In the simulator none is hurried under a steady load (`TestASteadyLoadNeverHurriesACheckpoint`).
Three real nodes on one core with a tail of 16 MiB had a p99 of 5.5 ms both before and after, in single runs on a busy machine, so those show no gain.

## The sweep

A pass over a fleet node's 46 MB takes 39 ms. At 3% of a core that is 1.3 s, and nodes that started together made their passes together: 18% of a shared core, every 21 s.
A small pool's pass is now spread over about 10 s. The effect on the p99 was not measured by itself.

## The probe of the disk

Each second a node made and deleted a file, to see whether its disk still takes one. In a profile of three nodes that took 2.4 ms each time, in the kernel's `recently_deleted`: ext4 without a journal skips the inodes
that were freed in the last minutes, one by one. Other programs had freed most of those, but 96 nodes' probes would do the same to one another. A node now probes every five seconds, and still at once if a file was refused.

## What is left

We sampled the nodes' cores 2,000 times a second, and listed the stretches of 2 ms or more in which one process kept a core.

- **Garbage collections** took 10 to 20 ms of CPU, on each node every 20 s. With six nodes on a core and four cores in a check, that is over 1% of the checks, by calculation.
  A node with one core now spaces them by two minutes, within the same 128 MiB of garbage. It makes about 0.5 MB a second, of which a list that escaped to the heap in each step was an eighth.
- **A scrape of the metrics** takes 2 to 4 ms, and makes 0.3 MB of garbage. The benchmark scraped each second, and so caused three quarters of those stretches' time.
- **Trimming** a segment from the page cache takes 4 ms. A fleet's segments aren't there.
- The key index, the ID tables and the claims grow in slices already, and showed in no stretch worth a change.
