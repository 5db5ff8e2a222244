# A file's row that lacks a needed value is saved with no flag

State: open

Found by a review of the code.

**How it shows.** One of two payments has no `amount`, and no undeclared column. From a stream, the card's sum is incomplete. From a file, the import prints a note, and the short sum is complete.

**Cause.** A file is refused only if [another column could hold the value](../ambiguous-records.md#what-still-differs-between-a-file-and-a-stream), and an import notes no lack on the shards. So an export that dropped the value passes.

**Fix.** None was tried yet. Refuse the file until `--absent` explains the lack, and print that flag. Imports of one kind of event that work today would then need it.

**Test.** `TestKnownAnImportSavesARowThatLacksANeededValueUnflagged` in `internal/tools/backfill`.
