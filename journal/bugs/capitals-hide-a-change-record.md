# Capitals hide a change record in a file

State: partly fixed

Found by an independent tester. It is older than the reading of `source.snapshot`, which shares it.

**Steps.** Give `lately replay` or `lately import` a CSV file of unwrapped change records, with `--changes insert`, in one of these forms:

- `__deleted` is `False` or `True`, as pandas writes booleans, and there is no `__op`.
- `__op` is `c`, and `__source_snapshot` is `TRUE` or `FALSE`, as a spreadsheet saves them.
- The header is `ID,TIME,CARD,AMOUNT,__OP`, as a warehouse that folds names to capitals exports it, and the rows have `r`, `c`, `u` and `d`.

**Expected.** Only the inserts are events, or the file is refused. Fields are found under names in capitals.

**Seen,** in every run. Every row is an event, and the command succeeds. An import of 50 rows of a snapshot and one insert gave a complete count of 51. In small letters each file gives only its insert.

**Cause.** In `internal/ingest/changes.go`, `isTelltale` and `cluesIn` compared names exactly, and `envelope.change` and `isFromSnapshot` did so with `true`.

**Fix.** Names that only a connector writes, which begin with `__` or `iodebezium`, are read in any case, and so are the booleans. That covers the place in the log, and the refusal of `__TS_MS` as the time.
Without `--changes`, a file's rows of other kinds are bad rows whose message names the cure, so a file that merely has `__deleted` at `True` is refused until `--changes insert,delete` is given.

**Still open.** An envelope whose own names are in capitals, as `OP,AFTER.ID`, is taken for an ordinary event, so its updates count. From the code, Maxwell's and Canal's go the same way.
So does an unwrapped file whose header was rewritten to `Op` and `Source Snapshot`, which gets only a note about ignored columns.
Ordinary events have such names too, and a consumer would begin to skip them, so these need a refusal rather than a wider guess.

**Tests.** `TestCapitalsHideNoUnwrappedChangeRecord` in `internal/ingest`, and `TestKnownCapitalsHideNoEnvelope` for what is open.
