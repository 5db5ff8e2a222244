# Capitals hide a change record in a file

State: open

Found by an independent tester. It is older than the reading of `source.snapshot`, which shares it.

**Steps.** Give `lately replay` or `lately import` a CSV file of unwrapped change records, with `--changes insert`, in one of these forms:

- `__deleted` is `False` or `True`, as pandas writes booleans, and there is no `__op`.
- `__op` is `c`, and `__source_snapshot` is `TRUE` or `FALSE`, as a spreadsheet saves them.
- The header is `ID,TIME,CARD,AMOUNT,__OP`, as a warehouse that folds names to capitals exports it, and the rows have `r`, `c`, `u` and `d`.

**Expected.** Only the inserts are events, or the file is refused. Fields are found under names in capitals.

**Seen,** in every run. Every row is an event, and the command succeeds. An import of 50 rows of a snapshot and one insert gave a complete count of 51. In small letters each file gives only its insert.

**Cause.** In `internal/ingest/changes.go`, `isTelltale` and `cluesIn` compare names exactly, and `envelope.change` and `isFromSnapshot` do so with `true`.

**Test.** `TestKnownCapitalsHideNoChangeRecord` in `internal/ingest`.
