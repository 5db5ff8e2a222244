# Changes of a row count as new events

State: open

Found by an independent tester.

**How it shows.** `import`, `repair` and `replay` counted Debezium's updates and snapshot rows. The consumer counted those in CloudEvents form, a change of a primary key, and a resend whose time came from the outer `ts_ms`.

**Cause.** Only the consumer calls `Record.Change` (`internal/ingest/changes.go`), which knows neither `iodebeziumop` nor the header of a changed key.

**Lead for a fix,** untried. Classify changes in `internal/ingest` for every reader, and refuse the envelope's time.

**Test.** `TestKnownAChangeLogsUpdateIsNoEvent` in `internal/ingest`.
