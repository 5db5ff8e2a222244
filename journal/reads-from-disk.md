# A check that waits for the disk

**Decision.** A node tries a query as usual. If the engine lacks a page, the query is parked, its page is read by Linux AIO, and it is tried again. At its deadline it is tried without the page, and those answers are flagged.

## The problem

A loop answers a read in microseconds, and a disk takes from 100 µs to for ever. [An experiment](objects-on-disk.md) had shown that parking keeps the p99, but it parked every read and ignored every failure.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| How does a node learn that it needs a page? | The read itself says so, before it has admitted the event. Held, deferred and repeated reads then need no code of their own, and a merge in between only causes another round. | A step that locates pages first. Clusters with nothing on disk would have paid for it too. |
| How does a loop learn that the page has come? | The kernel signals the eventfd that the poller has already. A turn with no read under way pays one atomic load. | A new kind of source in the poller, as in the experiment. |
| What if submitting would block? | Reads carry `RWF_NOWAIT`. A goroutine repeats whatever the kernel refuses or fails, which also covers macOS and a machine with no AIO contexts left. | Trusting `io_submit`, which sleeps once a stalled device's queue is full. |
| What does a damaged page give? | The same flag as a late one. | A refusal. Another copy might then answer, but the check would lose its answers from memory if none did. |
| In which order is a backlog served? | 64 queries are at the disk, and of the rest the newest go first. One whose deadline has passed is never sent. | All in order, which we built first. Under a lasting overload every read would end just after its deadline (reasoned). |

A check that saves first gets its answers inside the acknowledgement, on the loop that applies the entry. If that needs a page, the client asks again, as it already did for a large answer. Reading the page beside the commit would save a round trip. We didn't build that.

## Figures

### On a quiet machine

Three nodes had one core each of a Zen 3, and 12,000 accounts. A cluster on disk and one in memory ran side by side, once, with 7 s for each load. No answer was wrong, and no check failed. The host may have cached so few files.

    lately bench --workload year --on-disk --accounts 12000 --shards 6 --clients 30 --scenario capacity \
        --rates 1875,3000,4500,6500 --duration 7s --warmup 1s --count-system-calls=false --server-cpus 16-18 --client-cpus 20-27

| checks a second | busy cores, on disk | in memory | p99 on disk, ms | in memory |
| --- | --- | --- | --- | --- |
| 1,875 | 0.93 | 0.67 | 1.8 | 0.9 |
| 3,000 | 1.51 | 0.94 | 2.2 | 1.6 |
| 4,500 | 2.15 | 1.20 | 5.9 | 1.4 |
| 6,500 | 2.55 | 1.55 | 9.2 | 1.8 |

The disk held 8 ms up to 1,500 checks a second for each core. Memory never reached its limit, so that is not shown to be two thirds of it. By the CPU it is about 0.6.

The other figures are from three cores of a busy Zen 5 virtual machine, whose disk other work shared and whose host may have cached the files. The load ran on those cores too. No unflagged answer was wrong.

### A year of 250,000 accounts on one node

The node had 24 shards with one copy each, and `--memory 500MiB`. Its 340 million events loaded in 833 s, so we didn't try a million accounts.

    lately bench --addr ADDR --workload year --on-disk --accounts 250000 --clients 30 --ledger FILE --checks-per-s 390 --duration 240s

| | measured | target |
| --- | --- | --- |
| data files, an account | 5,925 B | |
| memory in use after a restart, an account, without remembered IDs | 272 B | |
| resident then | 550 to 555 B, of which 70 MB in all are outside the pool | 450 B at a million accounts; 345 B by calculation |
| in use, and resident, after those 240 s | 478 B and 933 B | |
| reads of the disk | 3.72 for a check's four entities | one for each |
| a check's p50 and p99 | 0.74 and **9.2 ms**; at 1,250 checks a second for 30 s, 0.96 and 6.7 ms | 8 ms |
| opening the data directory on one core; ready | 0.84, 0.24 and 0.18 s; 1.4, 0.8 and 0.7 s | 3 s for 1,836,000 accounts; 1.4 to 6.2 s by calculation |
| merges and checkpoints in those 240 s | 94 B an event | |

Those 240 s held two thirds of a day's events, so the windows of an hour were 16 times as full as the issuer's. The second with the worst p99 had 184 ms, and the run's slowest acknowledgement took 451 ms, which points to the shared disk.

The run ended before merges were steady. With 15,000 accounts they were, and wrote 971 B an event on each copy, beside 61 to 117 B of checkpoints. That is 4 KB an account a day. Checkpoints by age could add 13 KB (calculated), against a target of 28 KB in all.

The benchmark loads its history in order of time. With so little memory, merges wrote the files 17 times over meanwhile.

### What a check costs

We then gave the node one core, and later moved the same data to memory with `lately schema apply`. Each cell has two runs of 10 s.

| checks a second | busy core, on disk | in memory | p99 on disk, ms | in memory |
| --- | --- | --- | --- | --- |
| 625 | 0.28, 0.30 | 0.18, 0.15 | 6.9, 5.8 | 0.8, 0.8 |
| 1,250 | 0.46, 0.40 | 0.28, 0.17 | 8.1, failed | 4.0, 0.6 |
| 2,000 | 0.71, 0.53 | 0.26, 0.26 | failed, 6.0 | 2.6, 1.8 |
| 3,000 | 0.93, 0.62 | 0.31, 0.33 | failed, 6.0 | 1.8, 4.6 |
| 4,000 | 0.71, 0.93 | 0.44, 0.35 | 17.9, failed | 1.5, 0.9 |

Three nodes with 15,000 accounts and 1,875 checks a second took 572 to 701 µs of CPU a check on disk, and 314 to 416 µs in memory. **So here a core answers about half as many checks, and the target was two thirds.** The p99 was not reliably within 8 ms on this machine.

In a profile of those three nodes, merges took a fifth of the CPU, `io_submit` a tenth, and putting entities together a twentieth. Submitting cost about 15 µs for each read. Recycling parked reads halved the allocations of a check,
from 63 to 30, and moved the CPU by less than the noise.

### With nothing on disk

Tallowmere's checks, at 6,000 a second from `bulk` callers, took a median of 163 µs of the nodes' CPU before this work, and 162 µs after it. Those are six runs each, in turn, and they ranged from 135 to 178 µs. So they can't show the 2% that we allowed.
