# An interrupted import's flag stays after a larger export

State: fixed

Found by a review of the code.

**How it showed.** An import was killed. Two other files then brought all its rows, and one more of the same card and period. The count was right, and stayed flagged.

**Cause.** A shard ends the flag when [the sums of what it awaited and of what has come](../unfinished-imports.md#other-files-can-finish-an-import) are equal. A further row kept them apart.

**Fix.** The import also gives the shard a sorted list of its updates, by 48 bits of a hash, and the shard sums only those in the list. The sums still decide, so a collision can only leave the flag.
The list comes in pieces of 60 KB, so that no entry delays live writes. The import's own chunks skip the search.
A set with `first_seen` is released too, unless some of the import's rows are older than its `keep`. Only the import itself backdates by those, so that flag is true.

| Option | Result |
| --- | --- |
| A Bloom filter of 32 KiB | The first fix. With 20,000 updates on a shard it admitted one further row in 200, and with 60,000 the test below failed. |
| A filter that grows with the import | One wrong admission spoils a sum, so it would need about as many bits as the list. |
| An invertible sketch of the difference | A fixed size, but only for about a thousand further rows on a shard. Not built. |
| Let only a rerun or a repair end the flag | Less code, but every other way to finish would leave a needless flag, and earlier logs would still need the sums. |

**Test.** `TestALargerExportEndsAnInterruptedImportsFlag`, `TestALargerExportEndsALargeInterruptedImportsFlag` and `TestOtherFilesEndTheFlagOfFirstSightingsThatNeedNoBackdating` in `internal/tools/backfill`.

**Cost.** 6 bytes for each update in the importer, in the log, and in each copy until the import ends. That is less than the filter took up to 5,400 updates on a shard. Past 2 million there is no list, which is twice the size at which the manual advises splitting an import.

Five alternating imports of 3 million rows into one node with 12 shards, on three cores of a busy machine, took 4.8 to 5.8 s (median 5.2), against 4.5 to 6.1 s (median 4.8) with `a680ff8b`.
The builds differ in other ways too, and the ranges overlap, so that shows only that the list costs no more than about a tenth.
