# Volumes go back unnoticed, though the archive or a client has seen more

State: fixed

Found by a review of the code.

**How it showed.** Every volume that holds a write is set back to an earlier snapshot, on machines that have rebooted or in new pods. The nodes serve, and complete answers lack the acknowledged events, although the archive has them, and the client that asks saw them saved.

**Cause.** Without its disk mark, a copy is compared only with the other copies. Neither the archive's end nor a position that a client has seen counts as a witness.

**Fix.** A starting node reads where its shards' archived logs end. If a shard logs a new entry at or below that index, the node refuses calls before the entry takes effect, archives nothing, and bars its directory. Its message names the restore, which has the lost events, and `lately reinstate`. [The design](../the-archive-as-a-witness.md) has the options.

A client that finds a primary behind a position which it has seen refuses that shard until it is restarted.

**Tests.** `TestACallerRefusesAShardThatHasGoneBackBehindWhatItSaw`, `TestVolumesThatGoBackBehindTheArchiveServeNothingAndARestoreHasAll` and `TestAVolumeThatWentBackCanBeReinstatedWithANewArchive` in `internal/proof/e2e`, and `TestOnlyALogThatContradictsTheArchiveCountsAsRolledBack` in `internal/archive/crosscheck`.

**Cost.** Each start lists the last folder of each peer's segments, and reads a few. It waits up to 2 s for a silent archive.
