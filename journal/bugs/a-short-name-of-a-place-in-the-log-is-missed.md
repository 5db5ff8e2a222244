# A changed key counts twice if its place in the log has a short name

State: fixed

Found by an independent tester. It remains of [an earlier bug](an-unwrapped-change-of-a-key-counts-twice.md).

**Steps.** Debezium's `ExtractNewRecordState` takes a member of `source` in `add.fields` by its own name too, so `pos` gives the column `__pos`. Give this file to `lately replay --changes insert`, and likewise with `__scn` and `__change_lsn`:

    id,time,card,amount,__op,__pos
    1,1799100000000,c,5,c,10
    1,1799100000001,c,5,d,20
    2,1799100000001,c,5,c,20

**Expected.** A refusal, since the insert has the place of a delete.

**Seen,** in every run. Two events. With `__source_pos` or `__lsn` the file is refused. No real connector was run.

**Cause.** `placeClue` in `internal/ingest/keychanges.go` knew the short name of `lsn` only.

**Fix.** The three short names are places, and the short names of the details that tell places apart, such as `__file` and `__table`, are read with them. `__ts_ms` is not, since it is the time of sending.
The check only ever refuses, so no row is lost. With `__pos` and no `__file`, unrelated changes at one position of two logs are refused too, as with `__source_pos`.

**Test.** `TestAChangedKeyInAFileOfUnwrappedRecordsIsRefused` in `internal/ingest`.
