# Volumes go back unnoticed, though the archive or a client has seen more

State: open

Found by a review of the code.

**How it shows.** Every volume that holds a write is set back to an earlier snapshot, on machines that have rebooted or in new pods. The nodes serve, and complete answers lack the acknowledged events, although the archive has them, and the client that asks saw them saved.

**Cause.** Without its disk mark, a copy is compared only with the other copies. Neither the archive's end nor a position that a client has seen counts as a witness.

**Fix.** None was tried yet. Before a shard whose copies are all unproven serves, its primary could compare its log with the archive's end, and wait for an operator if the archive is ahead. Clients could send the last position that they saw. If every witness goes back too, [nothing can tell](old-snapshot-beside-empty-disk.md).

**Test.** `TestKnownAVolumeGoesBackUnnoticedThoughTheArchiveHasSeenMore` in `internal/proof/e2e`, on a cluster of one node.
