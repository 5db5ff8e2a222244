# The claims of recent batches

**Decision.** A shard appends its claims to blocks of the node's pool. A search for a resent batch scans them from the newest, and the shard builds a hash index only once such scans have cost as much. Only the copy that replies searches.

## The problem

Each saved update leaves a claim of 8 bytes, by which a shard tells a resent batch's own work from another caller's. They were two slices. Two findings, both measured on throwaway prototypes:

- Each resent batch with a duplicate scanned both slices, up to half a million claims. That scan topped the profile of a collapsed fleet, so the resends of an overload kept it going.
- Each generation regrew its slice from nil, which was 64% of all that a node allocated. A node took 509 MiB with them, 440 with them off the heap, and 423 before there were claims.

## What each change gains

`go test -bench 'Batch|FirstSearch' ./internal/store`, three runs in turn on a busy machine. Trust the bytes, and only the orders of magnitude of the times.

| | slices | in the pool | and indexed |
| --- | --- | --- | --- |
| bytes allocated for a saved update | 40 | 0 | 0 |
| a saved batch of one, ns | 48 to 65 | 27 to 42 | 27 to 33 |
| a resent batch of one among 24,000 claims, µs | 13 to 23 | 28 to 35 | 0.09 to 0.11 |
| of 16 | 18 to 21 | 29 to 37 | 2.0 to 2.6 |
| of one among 524,000 | 477 to 537 | 599 to 622 | 0.18 to 0.66 |
| of 16 | 280 to 343 | 561 to 844 | 4.9 to 8.2 |
| a generation's first search, 12,000 claims, µs | | | 77 to 88 |
| 262,144 claims, the most | | | 2,050 to 2,210 |

The pool alone makes the scan slower, since it finds each claim's block. A resent batch of 16 allocates 936 bytes in all three, for the map that finds an update which it has twice.
A whole node's resident memory has not been measured again.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| A hash table in place of the list | Each saved update, on each of three copies, would miss the cache for a search that seldom comes. |
| Sort each full block | It needs no more memory, but a search visits up to 1,024 blocks for each update. That is worse than the scan for a large batch. |
| Chain the batches by salt | Most batches of a fleet have one update, so the links would cost as much, and always. |
| **A chained index that a search brings up to date** | Chosen. It takes 5 to 8 bytes more for each claim, only in generations that were searched. The first search costs about ten of the old scans. |
| A pool for the claims alone | Nothing would fault its memory in ahead of need. |

## What it costs

- The claims now count toward the memory budget and `lately_memory_used_bytes`. They used to take several times as much outside both.
- A quiet shard keeps its last few blocks, which could pin the pool's highest chunks. So a sweep ends by moving them.
- The first search of a full generation holds its loop for 2 ms. That takes 17,000 updates a second on one shard. If it shows in a tail, index a bounded number in each search and scan the rest.

## It showed after failovers

A failover brings a few resent batches to every shard of the lost node, and both other copies of each indexed all their claims at once. [That cost a trace's 1,600 checks](returns-shard-by-shard.md#what-the-bad-checks-waited-for).
Indexing a bounded number in each search would only have spread the same work. Scanning first takes a generation's first search from about 2,100 µs to 136 for 262,144 claims, and from 80 to 5 for 12,000. The earlier figures are those above, of another run.
