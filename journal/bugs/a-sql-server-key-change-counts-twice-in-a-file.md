# SQL Server's change of a primary key counts twice in a file

State: fixed

Found by an independent tester. Release 18b4357 also counts it twice, once its bad row is skipped: the fix (036b27c) is incomplete.

**Steps.** Write three Debezium records as JSON lines: the insert of row 1; its delete; and the insert of row 2 with the same time, card and amount. The last two have the same `source`,
but for `event_serial_no`, which is 1 and 2. Debezium's guide says that its SQL Server connector sends the update of a primary key so. Run `lately import --flatten after --changes insert` on it.

**Expected.** The refusal that other connectors' files get, or a count of 1.

**Seen,** in 2 of 2 runs. Exit 0, and the card counts 2, complete. With `event_serial_no` 1 in both, the file is refused. The records were written by hand, from the guide.

**Cause.** `namesPlace` in `internal/ingest/keychanges.go` hashes every member of `source`, and this one differs within the pair.

**Fix.** The serial number is no part of a record's place, in `source` or as a CloudEvents attribute, so the file is refused like any other connector's. It was not tried on a real connector.

**Test.** `TestAChangedKeyIsRefusedThoughItsRecordsAreNumbered` in `internal/ingest`.
