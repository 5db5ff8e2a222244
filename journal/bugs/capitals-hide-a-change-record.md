# Capitals hide a change record in a file

State: fixed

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

Ordinary events have names such as `OP` and `AFTER` too, so those are read in a second pass, in `internal/ingest/respelt.go`, and only if the exact names show no change. That pass ignores case and punctuation,
and also takes `op` beside `source_ts_ms` or `Source Snapshot` for an unwrapped record. An insert is an event under both readings. Any other change refuses a file, or stops a consumer with nothing skipped, until `--changes` is given:
`insert` for change records, and all four kinds for ordinary events. Markers and unknown kinds are still read as ordinary events, so a real marker is a bad row.

**Cost.** Ordinary events that match a whole envelope but for its spelling, as `{"Op": "u", "After": {...}}` does, need `--changes insert,update,delete,snapshot`.
A flat record with only `op` stays an ordinary event in any spelling, as a ledger's `c` and `d` must.

**Tests.** `TestCapitalsHideNoUnwrappedChangeRecord`, `TestCapitalsHideNoEnvelope`, `TestARespeltChangeIsRefusedUntilChangesSaysWhatCounts`, `TestCapitalsHideNoMisreadingOfAnEnvelope`
and `TestOrdinaryEventsWithAnEnvelopesNamesInCapitalsCount` in `internal/ingest`.
