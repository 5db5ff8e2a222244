# Changes of a row count as new events

State: fixed

Found by an independent tester.

**How it shows.** `import`, `repair` and `replay` counted Debezium's updates and snapshot rows. The consumer counted those in CloudEvents form, a change of a primary key, and a resend whose time came from the outer `ts_ms`.

**Cause.** Only the consumer calls `Record.Change` (`internal/ingest/changes.go`), which knows neither `iodebeziumop` nor the header of a changed key.

**Fix.** The reader collects a few telltale members while it walks a record, at the top and in every object that the mapping opens, and one function judges them for JSON, CSV, Parquet and streams. `--changes` is part of the mapping. CloudEvents are recognised, and an insert with the header `__debezium.oldkey` is an update. A mapping that takes the connector's time is refused, also for a running stream.

In a file, a change that isn't an insert is a bad row until `--changes` is given. Skipping it unasked would lose history, since a file of snapshot rows may be their only copy.

**Siblings.** `kafka:timestamp` and an unwrapped record's `__ts_ms` are times of sending too, and are refused. A record without `source` isn't Debezium's own envelope, so its `ts_ms` is taken as the mapping says.

**A changed key in a file.** A file has no headers, and this was first taken for inherent. But both records have the same `source`, so `keychanges.go` refuses files in which an insert has that of a delete, and
names the lines. Skipping the insert was rejected, since a `source` that has been cut down to a time may be equal by chance. That the two are equal is known from Debezium's design, and was not tried on a real
connector. Unwrapped records have no `source`, which leaves [a limit](../inherent-limits.md), unless they [name](an-unwrapped-change-of-a-key-counts-twice.md) their place otherwise.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream`, `TestAChangedKeyInAFileIsRefused` and `TestAFilesUpdatesAreBadUntilChangesSaysWhatCounts` in `internal/ingest`; `TestAChangedKeyIsNoNewEventAndTheConnectorsTimeIsRefused` in `internal/proof/e2e`, which takes the place of the tester's case of a resend, since that mapping is refused.

**Cost.** A consumer with `--rename ts_ms=time` stops until it is given `source.ts_ms`. The changes of a connector that was down for over 5 minutes are then late. Reading a file takes 24 bytes of memory for each insert and delete.

**A second check.** An independent review ran the tester's case of a resend, whose consumer stops at the first record. The test on real processes now also checks that the refused mapping has saved nothing.
