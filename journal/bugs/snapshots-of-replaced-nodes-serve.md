# Snapshots of replaced nodes serve beside their archive

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** Three nodes are snapshotted, replaced by three others, and removed. The archive's retention passes. When the snapshots were booted, they read the archive, and answered with 40 of over 700 events, complete.

**Cause.** A node [looked for its shards' archived ends](../the-archive-as-a-witness.md) only in the segments of the peers that its own map names. Those had been pruned.

**Fix.** It also lists its shards' checkpoints, which are named by shard, position and stamp, whoever wrote them. Pruning always leaves one.
Barring a node that the archived catalog has as removed would have missed shards that only moved, and told a lone removed node to restore its cluster.

**Test.** `TestCheckpointsShowWhereALogEndsAfterItsShardHasMoved` in `internal/archive`.

**Cost.** A starting node makes one more listing for each shard that it holds, beside its other requests.
