# A change log's markers stop a consumer

State: fixed

Found by an independent tester.

**How it shows.** Canal's record of an `ALTER TABLE`, or Maxwell's `bootstrap-start`, stopped a consumer without `--dead-letter` at every start.

**Cause.** A kind of change that the reader didn't know was an ordinary event, and so an invalid one.

**Fix.** Markers are a kind of their own, which files and streams skip and count. Any other unknown kind from Debezium or Canal may hold a row, so it is rejected and its period is incomplete.

**Siblings.** Maxwell's `table-alter` and its like, and Debezium's messages, are markers too.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream` in `internal/ingest`; `TestCanalsMarkersAreSkippedAndARecordOfSeveralRowsIsFlagged` in `internal/proof/e2e`.

**Cost.** None.
