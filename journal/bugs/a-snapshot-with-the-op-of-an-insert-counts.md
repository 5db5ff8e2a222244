# A snapshot's rows count as new events if their op is c

State: open

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Debezium's MySQL connector has the transform `ReadToInsertEvent`, which gives a snapshot's records the `op` `c`, and leaves `source.snapshot` at `first`, `true` or `last`. Produce 500 such records of the card `c1`,
with `source.ts_ms` at the present, and then one insert whose `source.snapshot` is `false`. Run `lately consume --flatten after --rename source.ts_ms=time`, and ask for the last minute.

**Expected.** 1, since a snapshot's rows are skipped.

**Seen,** in 3 of 3 runs. 501, and complete: the whole table counts as having happened at the snapshot. With the `op` `r` the count is 1. The transform was read in Debezium's source, and no real connector was run.

**Cause.** `envelope.change` in `internal/ingest/changes.go` goes by `op` alone, and never looks at `source.snapshot`.

**Not tried.** Skipping every record whose `source.snapshot` is set would lose real inserts without a flag, should a connector leave that member set after its snapshot. No real connector was at hand to rule that out.

**Test.** `TestKnownASnapshotWithTheOpOfAnInsertIsNoEvent` in `internal/ingest`.
