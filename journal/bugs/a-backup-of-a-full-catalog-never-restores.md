# A backup of a full catalog passed its check and never restored

State: fixed

Found by an independent reviewer, in release a680ff8b.

**How it showed.** Imports filled the catalog, and a repair used the room that is kept for repairs. The next backup passed `restore --check`. Every restore of it failed with "the catalog is full", and left the cluster closed.

**Cause.** A backup and an archive each had their own code to create the cluster, copy the records of imports and open it. Only the archive's asked for the repairs' room.
That room would not have been enough either: a backup may add a mark of a recovery, lists the records twice, and may come from rules that measured them differently.

**Fix.** `follow.Target` has those steps once, for both kinds of restore, a standby and a promotion. Under rules 7 a closed catalog has no limit, since it only copies what another has held.
An import into a full catalog also used to retry its refusal for 30 seconds, and then say `unavailable`. It now gives `too_large` at once.

**Not chosen.** Loading a backup's pages through the archive's follower too. The engine must keep the backup's commands anyway, for old logs and for the last release's program. The follower would have had to learn formats 1 to 4, and its
open gap would flag every answer until the vouch, where a backup's gap ends with the restore.

**Limit.** `--check` verifies every checksum, but doesn't load the pages into an engine, and can't know the new nodes' memory.

**Test.** `TestABackupOfAFullCatalogRestores` in `internal/proof/e2e`, and `TestAClosedCatalogTakesAllRecordsOfAFullOne` in `internal/cluster/catalog`.
