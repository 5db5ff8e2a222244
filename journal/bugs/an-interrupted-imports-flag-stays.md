# An interrupted import's flag stays after a larger export

State: partly fixed

Found by a review of the code.

**How it showed.** An import was killed. Two other files then brought all its rows, and one more of the same card and period. The count was right, and stayed flagged.

**Cause.** A shard ends the flag when [the sums of what it awaited and of what has come](../unfinished-imports.md#other-files-can-finish-an-import) are equal. A further row kept them apart.

**Fix.** The import also gives the shard a Bloom filter of its updates, and the shard sums only those that the filter may have. The sums still decide, so an error of the filter can only leave the flag.

**What is left.** With 20,000 updates on a shard the filter admits one further row in 200, and with many more nearly all. An exact list would take memory for each row.
A set with `first_seen` also stays flagged, since its backdating follows the rows. The printed repair ends the flag.

**Test.** `TestALargerExportEndsAnInterruptedImportsFlag` in `internal/tools/backfill`. `TestKnownALargeInterruptedImportsFlagOutlastsALargerExport` shows what is left.

**Cost.** 32 KiB for each shard that an import loads, in its log and until the import ends.
