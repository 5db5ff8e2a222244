# A connector's backlog that can't be parsed lies outside the marked period

State: open

Found by an independent tester. It remains of [an earlier bug](a-backlogs-unread-rows-lie-outside-the-mark.md).

**Steps.** Run `lately consume --flatten after --rename source.ts_ms=time --dead-letter dead` on a topic of Debezium's records. Produce 30 inserts of one card whose `source.ts_ms` is 45 minutes ago, each with a Latin-1 letter
in a string. Ask for the 40 minutes that ended 25 minutes ago.

**Expected.** An incomplete answer, since a run of invalid records makes its whole period incomplete.

**Seen,** in every run. 0, and complete. The mark, and the period that the log says to repair, begin 10 minutes ago. In UTF-8 with an invalid amount, the answer is incomplete.

**Cause.** `encodeAll` in `internal/tools/consume/read.go` has a record's time only if the record was parsed, and otherwise marks by the partition's clock. The log doesn't say that the rows may be older.
From the code, broken JSON and Avro of an unknown schema go the same way.

**Test.** `TestKnownTheUnparsedRecordsOfABacklogAreInsideTheMark` in `internal/proof/e2e`.
