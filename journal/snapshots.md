# A snapshot writes every record, once, as it was at the cut

**Decision.** A checkpoint writes every record once, as it was at the cut, while writes go on. There are no deltas, since
nearly every record changes between two checkpoints. Event IDs, which never change, are written once, to files of their own
that later checkpoints name.

## The problem

A checkpoint must be an exact cut, made without fork or pause, of a shard that may hold a set of 16 million members
under 20,000 writes a second. The open question was whether to write only what changed.

## Deltas don't pay

I measured what a delta would hold, with 200,000 accounts under 66,667 events a second (`BenchmarkDeltaSnapshots` at
commit 330ba66). No delta format was built.

| since the last checkpoint | bytes in records that changed | 4 KiB pages with such a record |
| --- | --- | --- |
| 1 s | 16% | 74% |
| 10 s | 62% | 94% |
| 60 s | 87% | 95% |

Hashed keys spread writes over every page at once, and records follow within a minute. A larger population at the
same rate would take proportionally longer to get there, so deltas of records could halve a checkpoint on a large quiet
node. They would also need chains, merging, and a way for an erased key to leave the base. The part that gains
most is the ID log.

## Each ID is written once

At node share under 200,000 events a second, checkpoints wrote 200 bytes an event, twice the log. A node's state was
1.7 GB of records and 3.6 GB of IDs, and with a tail of 2 GiB each ID was rewritten five times before it expired.

The ID log only grows at one end. So a checkpoint now writes the IDs since the last one to a file of their own, and names
the earlier files that it still needs. An ID then costs its 13 bytes once, 30 an event, at any rate and lifetime.

One node with 50,000 accounts took 80,000 events a second for three minutes, once each way, so no ID had expired yet:

| | checkpoints | bytes they wrote an event | bytes of log an event |
| --- | --- | --- | --- |
| IDs in every checkpoint | 1,357 | 123 | 98 |
| IDs in files of their own | 1,354 | 58 | 98 |

The node's CPU was the same within its noise, 0.61 of a core. Copying IDs was never the costly part; walking records is.

| option | |
| --- | --- |
| **a file of IDs for each checkpoint** | Chosen. The files have a checkpoint's format, so publishing, damage, reuse and scrubbing needed nothing new. It costs one more file's syncs, so a shard with under 512 KiB of IDs keeps them inline |
| one growing file of IDs for each shard | Reasoned only. Its durable length would need a manifest, and freeing its start means punching holes, which stalls the log's syncs |
| two checkpoint files that take turns, with the IDs in a ring | Reasoned only. Each ID is written twice, and the disk holds everything twice |
| leaving the IDs in the write-ahead log | Reasoned only. Ten minutes of log are 11 GB at that rate, and a restart would parse them all |

A transfer or a backup must still be one stream with one checksum, though its pages were written at different times. A
CRC over bytes that end in their own CRC is a constant, so each page of IDs can close a running checksum without knowing
what came before it, and the pages can simply follow the snapshot's end.

The price is that a damaged file is no longer replaced by the next checkpoint as a matter of course. A transfer that finds
one marks it, and the next checkpoint writes those IDs again; a restart that finds one makes the copy suspect.

## Raw pages are faster to copy, and wrong in other ways

| same data, busy machine | bytes | time |
| --- | --- | --- |
| copying the pool's slabs, with no cut at all | 178 MB | 17 ms |
| **record by record** | 157 MB | 128 ms |

Raw pages would need slabs that belong to one shard, which costs about 40 MB of half-empty slabs at 384 shards. They
would hold the freed bytes of erased entities, and freeze the allocator into the file format. Copy on write would
double three quarters of the shard within a second. And 128 ms a checkpoint is small beside writing it to disk.

## The cut

Each record and leaf has a 16-bit mark. The walk marks what it writes, and a change to an unmarked block first writes
it to a backlog. Large objects are trees that the walk can leave between any two leaves, and a loader takes leaves in
any order. With the 16-million-member set under load, and a page taken for every 200 events, the backlog never passed 16 KiB.
A snapshot that stalls can grow to the size of the shard's records, as any exact cut can; it counts toward the budget.

A one-bit mark would do if every snapshot ran to its end. They don't, so it is a serial number, and after 65,534 given
up in a row one is run to its end first.

## Loading

At first a load checked the inside of every table and run, so that no bytes could make it panic. That was 45% of its
time. A snapshot now ends with a checksum, and nothing reads inside a block before that is verified. Only a restore,
whose pages come from a client, still checks everything. The fuzzer gives restores damage with a checksum that fits.
