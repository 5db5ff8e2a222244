# A rollback past a recovery is trusted

State: fixed

Found by a review of release a680ff8b.

**How it showed.** Two nodes lost their disks and started on empty ones, and `lately recover` went on from the third. Later all volumes went back to snapshots from before that. Trusted replies had 40 of the 120 archived events, and the status advised deleting the archive, which held the only copy of the rest.

**Cause.** Three checks each left the case to another. The [comparison with the archive](../the-archive-as-a-witness.md) ignored every other branch, since that may be a rival recovery's. The search for an archived recovery stops only a node that was given up, and these had stayed members. The shipper took the descendant's catalog for a rival's.

**Fix.** A branch's number says how many recoveries led to it. A new entry on a branch with fewer recoveries than the archive's end contradicts the archive, at any index. A catalog from before an archived recovery counts as one that went back, so the status says to restore. No message advises deleting an archive any more.
A node that was given up contradicts the archive too. It looks for that first, since it must report its last events to the recovered cluster.

**Rejected.** Stopping every node whose map is older than an archived recovery. One node on an old snapshot has such a map too, and only needs to catch up.

**Test.** `TestVolumesThatGoBackPastARecoveryServeNothing` in `internal/proof/e2e`, `TestALogThatGoesOnFromBeforeAnArchivedRecoveryCountsAsRolledBack` in `internal/archive/crosscheck`, and `TestACatalogFromBeforeAnArchivedRecoveryIsToldToRestore` in `internal/archive/ship`.

**Cost.** A cluster that shares its archive with a rival of more recoveries is barred if it restarts there. Its status has asked for a new location since that rival wrote.
