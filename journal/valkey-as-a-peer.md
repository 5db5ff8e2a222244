# Valkey as a peer

**Decision.** Lately is compared with Valkey on sorted sets, with three copies and an fsync before each acknowledgement. Both
get the same generator and the same judge of answers. Valkey was tuned first, and every open choice went its way.

## The problem

A speed claim needs something to stand beside, and the usual way to count velocity features is sorted sets in Valkey or
Redis. A slow Valkey would make the comparison worthless. Earlier probes on this kind of machine had reached about 1,080
checks a second for each of 6 cores with three durable copies, and 5,000 with one copy and no disk, so those were the
figures to match. The present results are in [performance](../docs/performance.md).

## The layout

[`benchmarks/valkey`](../benchmarks/valkey) plugs Valkey 9.1 into the same generator, model and clock. Its answers are
judged like Lately's.

| object | in Valkey | a question |
| --- | --- | --- |
| counter | sorted set of 10-byte event IDs by time; `ZADD NX` both counts and deduplicates | `ZCOUNT` |
| distinct set | sorted set of 8-byte hashes by last seen; `ZADD GT` | `ZCOUNT`, `ZSCORE` |
| sequence | sorted set of ID and packed fields; cut back on one write in four | `ZRANGE` |
| sum | sorted set of running totals by bucket, kept by a Lua script that also deduplicates | two `ZRANGE` of one member |

There is one primary for each core, each with two replicas on other cores. The client shards by itself, pipelines a
check's commands, and gathers writes for 15 ms. Summing in Lua at question time was only reasoned about: the hottest
card has thousands of payments in six hours, and would block its primary for milliseconds at each check.

Where there was a choice, it went Valkey's way. Keys have no TTL, so idle entities are never freed. No log is rewritten
during a run. Primaries write no log at all. There is no cluster mode, and no failover. Lately's figures include expiry,
checkpoints and failure detection.

## What was tried

Six server cores, 200,000 accounts with 20 events each, steps of 5 to 8 s, one run each, mostly with other runs on the
same disk. Waits are p99 in milliseconds.

| change | checks/s | checks | acknowledgements | kept |
| --- | --- | --- | --- | --- |
| `WAITAOF` alone | | | a second for each batch | no |
| `WAIT`, then `WAITAOF`; both replicas fsync; one write connection | 4,000 | 6.4 | 86 | |
| the primary and one replica fsync instead | 4,000 | 20.5 | 193 | no; `--primary-syncs` |
| eight write connections | 4,000 | 4.2 | 39 | yes |
| and each process pinned to a core | 4,000 | 3.3 | 28 | yes |
| 3 primaries, not pinned | 4,000 | 5.5 | 37 | no; `--primaries` |
| pinned, writes gathered for 15 ms | 5,000 | 4.0 | 30 | yes |
| all clients' batches at the same instants | 5,000 | 3.8 | 38 | no |
| 22 ms, at the same instants | 6,000 | 9.7 | 50 | no |
| 15 ms, in a step where the logs grew enough to be rewritten | 6,000 | 4.9 | 139 | no: rewrites are put off |

Cutting sequences on one write in four, instead of on each, took the run without copies from 191 to 172 µs a check,
and from 24,000 checks a second to 28,000.

## Two surprises

**`WAITAOF` took a second.** History loaded at exactly one chunk a second. Our reading is that a replica answers the
primary's request for its offsets before it has fsynced the writes that came with that request, and otherwise reports
once a second. Sending `WAIT` first makes `WAITAOF` ask a second time, and that removed the second.

**Some runs never ended.** The first guess was the log rewrite, which began at about the same time. It was wrong: the
hang came back without rewrites. `CLIENT LIST` during one showed a connection that was no longer blocked, whose last
command was `WAIT`, with 19 bytes still unparsed. The server had left the pipelined `WAITAOF` half read, and in the last
batch of a run no more bytes came to wake it. The peer now sends nothing behind a blocking command; 33 runs in a row
then ended.
