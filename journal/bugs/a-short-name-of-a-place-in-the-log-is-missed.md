# A changed key counts twice if its place in the log has a short name

State: open

Found by an independent tester. It remains of [an earlier bug](an-unwrapped-change-of-a-key-counts-twice.md).

**Steps.** Debezium's `ExtractNewRecordState` takes a member of `source` in `add.fields` by its own name too, so `pos` gives the column `__pos`. Give this file to `lately replay --changes insert`, and likewise with `__scn` and `__change_lsn`:

    id,time,card,amount,__op,__pos
    1,1799100000000,c,5,c,10
    1,1799100000001,c,5,d,20
    2,1799100000001,c,5,c,20

**Expected.** A refusal, since the insert has the place of a delete.

**Seen,** in every run. Two events. With `__source_pos` or `__lsn` the file is refused. No real connector was run.

**Cause.** `placeClue` in `internal/ingest/keychanges.go` knows the short name of `lsn` only. A fix needs the short names of details such as `__file` too.

**Test.** `TestKnownAChangedKeyIsRefusedByTheShortNameOfItsPlace` in `internal/ingest`.
