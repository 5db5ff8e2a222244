# A late mount hides a rollback from the archive

State: partly fixed

Found by an independent tester, before any release had it.

**How it showed.** All volumes go back to snapshots, and the nodes boot before their archive's directory is mounted. After the mount they went on with a clean status, and answered with 1,040 of 1,440 events, complete. Their checkpoints superseded the archived ones, so a restore lacked those events too.

**Cause.** A node [compared](../the-archive-as-a-witness.md) its logs with the archive once. The empty mount point contradicted nothing, and that answer was final, also for later processes.

**Fix.** A comparison holds only for the directory that was read. Before each write, the node looks at the directory's device and inode, and compares again if they have changed.
If a location has nothing of a shard, the map file keeps that shard's first new entry for good, and every later process compares it too. So it doesn't matter whether the operator restarts the nodes, or has given them a wrong bucket.
The file keeps the first and the last three such entries of a shard. Keeping only the earliest would let one move to a new archive hide all later ones.

An empty location can't be refused, since that is how a new archive begins. Listing the catalog before each write would also notice files that are copied into place, but doubles a node's requests.

**What remains.** A write that is under way at the instant of the mount may reach the true archive. An archive that is copied into the empty location under running nodes is not compared until they restart, and by then they have written to it.

**Test.** `TestAnArchiveThatIsMountedLateStopsVolumesThatWentBackAndKeepsItsHistory` in `internal/proof/e2e`. `TestAnEmptyLocationHidesNoRollbackFromTheArchiveThatFollowsIt` and `TestAMoveToANewArchiveNeitherAccusesNorHidesAnythingLater` in `internal/daemon`.

**Cost.** A few `stat` calls a second on a directory, and no request to an object store. A few synced writes of the map file when a node starts on a new archive.
