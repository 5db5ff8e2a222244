# Who owns a data file

**Decision.** A checkpoint lists the data files that it needs, and nothing else does. The files travel behind it, as attachments of the same stream. A copy that finds one damaged replaces its state from a peer, and keeps its log and its vote.

## The problem

Until [objects moved to disk](objects-on-disk.md), all of a node's files could be written again from its memory, and a start read them all. A data file breaks both rules. It is the copy's only form of that data,
and a node may hold hundreds of GB of them. Crashes, transfers, backups, erasure and damage all had to be thought through again.

## What makes a file count

| option | verdict |
| --- | --- |
| A manifest file, swapped at each merge | The first plan. The disk mark covers only the log, so an old manifest beside a new log would have needed its own proof. |
| A log record for each merge | A replay would have to free memory at the same point as the merge did. |
| **The next checkpoint** | Chosen. A crash forgets the merges since the last one, and the log has their updates. No record or recovery rule is new. |

The price is that a checkpoint keeps the files that merges have replaced. A new one is due once those are four times its size. That adds a quarter to what merges write, and a fifth to the data's space (calculated).
A checkpoint after every merge would have written four times the merge's bytes, for a shard of 1 GB.

A test cuts the power at each call to the disk during a merge and its checkpoint.

## How files travel

The first plan gave transfers the files, and turned them back into ordinary records for a backup. A restore would then have needed merges to keep up with it, and the archive would have uploaded the whole year each hour.
Now there is one stream. Each attachment has its own chain of checksums, so its bytes are the same behind any checkpoint, and the archive names the objects that it has already.

- Pruning had spared only what the oldest kept checkpoint names. After a failover, a later checkpoint can name older objects than that one does, so it now reads the later lists too.
- An archived file is reused for a day at most. Otherwise one damaged object would spoil every checkpoint of an idle range for ever.
- A restore asked for as much memory as the backup's size, and sent 32 shards at once, each with up to 17 MiB of a half-received file. It now leaves the files out of the estimate, and sends four at a time.
  Three nodes with budgets of 48 MiB restored 94 MiB in 1.6 s.

A transfer that breaks begins its shard again. We didn't build resuming, since a shard of 1 GB is minutes of work at worst.

## Damage

| option | verdict |
| --- | --- |
| Start the copy empty, as after a damaged log | The first plan. Damage can now lie unseen for a day, and a rebuild reads every byte of the source. So the second bad sector is found just after the first copy has thrown its data away. |
| Fetch the one file | Copies merge at different times, so no peer has it. |
| Fetch the one range, as of some index | It would copy a hundredth as much. But the engine would need ranges at different positions of the log. |
| **Fetch a peer's checkpoint, and replay the copy's own log on it** | Chosen. To the protocol it is a restart. Nothing is deleted until the new state is durable. |

A scripted test with two damaged copies found a mistake of ours. A failed transfer made its sender write a new checkpoint and drop the log before it, which is right for a damaged checkpoint. Here both copies dropped the entries that
the third, good one lacked, and the shard never served again. A copy with a damaged data file now keeps its log, and takes any checkpoint that this log continues.

That cure has limits. The log is still [trimmed in time](bugs/two-damaged-copies-outrun-the-good-one.md). And a copy that can't apply an entry holds its node's log back until it is repaired.

## Erasure

Any file may hold an erased key, in items that have expired or been displaced. So a *purge* rewrites them all. It then asks for a checkpoint, which frees the old ones. A backup or an archived
checkpoint waits for its shard's purge, since neither may hold what was erased before it.

Our first version began a purge at each tick. Under steady erasures, one that outlasted the tick would have rewritten a shard's first files again and again, and never its last. The second ended one purge before it began the next,
and kept counters beside the shard's state, [which went wrong](bugs/an-erased-key-stays-in-a-checkpoint.md). A purge now merges the oldest range first, and begins by its erasure's time.

This is the design's largest cost. A node with 370 GB must write 150 MB/s to keep an hour's promise. Encrypting each entity with a key of its own would end the rewriting, but those keys would take much of the memory that was saved.
