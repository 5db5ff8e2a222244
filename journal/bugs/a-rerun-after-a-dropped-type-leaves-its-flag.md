# An import's flag named a rerun that could not end it

State: fixed

**Found by** an independent tester.

**How it showed.** An import of 200,000 rows was killed, and one of its entity types was dropped. The rerun loaded the rest, but the answers stayed incomplete. Each further run said to run it again with the same files.

**Cause.** Shards know an [unfinished import](../unfinished-imports.md) by a checksum of its updates. Without the dropped type, the same rows have another checksum, so the rerun ends only its own mark.

**Fix.** The message and the manual now name the repair for this case. Ending the mark when the number of rows and the period match was considered, but that doesn't show that the rows are the same.

**Test.** `TestARerunAfterATypeWasDroppedNamesTheRepairThatEndsItsFlag` (`internal/tools/backfill`).

**Cost.** The values are right but flagged until that repair. A checksum for each entity type would make the repair unnecessary.
