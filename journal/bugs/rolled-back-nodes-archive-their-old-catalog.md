# Rolled-back nodes archive their old catalog

State: fixed

Found by an independent tester.

**How it showed.** A token was revoked, and then all volumes went back to snapshots. The nodes stopped and asked for a restore. The restored cluster accepted the token.

**Cause.** A node archived as long as no shard had yet [contradicted the archive](../the-archive-as-a-witness.md). The catalog is small, and served while the shards were still replaying. Its old contents got a name that sorted last.

**Fix.** A new primary of the catalog first reads the archive's newest. If its own has an earlier version, or lacks a revocation or a change of the tokens or the schema, it writes nothing, and `lately status` names the cure.
Those don't show a lost job. So it also waits until one of its node's shards has agreed with the archive. Waiting for all would let one shard without a majority stop all archiving.
Our first try waited for a log to pass the archive's end, which the second of two rival recoveries may never do. So a new entry that contradicts nothing counts too.

We didn't apply the shards' rule to the catalog's log. An archived catalog has its writer's time and no stamp, so clocks that differ could bar a healthy node.

**Tests.** `TestACatalogThatWentBackDoesNotBecomeTheArchivesNewest` in `internal/archive/ship`, and `TestTheCatalogWaitsUntilAShardAgreesWithTheArchive` in `internal/archive/crosscheck`.

**Cost.** A listing and a read when the catalog gets a new primary.
