# A backup is the shards' own checkpoints

**Decision.** A backup is a fresh checkpoint of each shard, streamed from its primary, and a manifest that is written last. A
restore sends those pages through the logs of a new cluster, which has the same number of shards and the same hash key but
any number of nodes. Windows that reach past the backup are incomplete until [a repair](repair.md) fills the gap, and
earlier ones until [an operator vouches for them](what-a-restore-undoes.md).

## The problem

A backup must come from a running cluster, and go into a new one of another size, which must never claim to be
complete for the time that it missed. These options were reasoned about; only the chosen one was built.

| option | against it |
| --- | --- |
| Copy the nodes' directories | needs access to every machine, holds three copies, and ties the backup to the old nodes. An old disk is also exactly what a node is built to distrust |
| Export events | there are none: a counter keeps buckets and a set keeps hashes |
| Export entities in a neutral form, and hash them again on restore | would allow another number of shards, but members and remembered IDs exist only as keyed hashes, and it is a second format to keep readable for ever |
| **Stream each shard's checkpoint; restore with the same shards and hash key** | the number of shards stays |

The number of nodes can still change, since placement is separate from shards. A backup then costs no new format, and
holds remembered IDs, erasures and import chunks without any code that knows of them.

## Restoring through the log

The pages could be put into the nodes' directories, or sent to all three copies. Instead they are ordinary log
commands (begin, numbered pages, end) to each shard's primary. That writes every byte twice, to the log and then to a
checkpoint, and it is the slower way. In return, a failover or a crash during a restore needs no protocol of its own,
and running the command again is just "begin" again. The stamp of the "end" entry is where completeness starts, the
same on every copy.

## Details that would have given wrong answers

- **The list of import jobs is read before the shards, and again after.** A job that finished during the backup is
  missing from the shards that were copied first. Restored as "done", importing its file again would have skipped it.
- **The schema is read after the shards,** from every node, so that no shard is newer than the manifest.
- **The manifest has a checksum.** With one digit of the hash key changed, every page would verify and every key would
  look new.
- **A live cluster first accepted "begin",** which empties a shard. A test of bad input on the binary port
  found that. Nodes take restore commands only while the map says that the cluster is being restored.

A cut across all shards at one instant would need a barrier through every log. Events are saved entity by entity
anyway, and the restored cluster calls those windows incomplete, so it would buy nothing.
