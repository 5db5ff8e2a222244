# A standby joins two histories

State: fixed

Found by an independent tester.

**How it showed.** A region's volumes went back to snapshots, and were reinstated with a new archive. Its standby was moved there, and logged that it had caught up. Once promoted, it had 0 of 40 archived events, complete, and an erased card was back.

**Cause.** The follower joined logs by position alone. It skipped the new history up to its own index, with the mark of the loss and the erasure, and applied the rest on top of the old one.

**Fix.** The follower uses [the nodes' own rule](../the-archive-as-a-witness.md). If the furthest archived entry or checkpoint up to a shard's position has a later stamp than the shard, that shard takes nothing more, and the command fails.
`lately standby` and `lately promote` then say to build the standby again. Each shard still has a prefix of one history, so `--without-archive` remains safe.

**Not chosen.** A reinstatement could be recorded in the map. But the shards' entries may reach the archive before the catalog does, and a rollback that nobody has noticed leaves no record.

**Test.** `TestAStandbyJoinsANewArchiveOnlyIfThatHasItsHistory` in `internal/archive/ship`.

**Cost.** A follower that starts lists each shard's checkpoints once more.
