# Skipped records hide a run of dead letters

State: fixed

Found by an independent tester. Release 18b4357 passes, since it counted invalid records with no valid one between.

**Steps.** Consume Debezium's records with the manual's mapping and `--dead-letter`. The table gets 11 updates for each insert. After 20 good inserts, `amount` changes its format, and the next 300 are invalid.

**Expected.** Incomplete answers, and an error.

**Seen,** in 2 of 2 runs. A count of 20 of 320, complete, with 300 dead letters and no error. Late inserts and reused IDs went the same way.

**Cause.** A run was ten rejections within 100 offsets. Skipped records, and the markers and aborted records of transactions, used up those offsets.

**Fix.** The span is measured in records that are events or are rejected, in `internal/tools/consume/doubt.go` and `conflicts.go`. Every earlier run is still one.

**Cost.** A record that can't be parsed counts as rejected even if it was an update, so a stream that is mostly updates reaches a run with a smaller share of those.

**Test.** `TestDeadLettersAmongSkippedRecordsAreFlagged` in `internal/proof/e2e`.
