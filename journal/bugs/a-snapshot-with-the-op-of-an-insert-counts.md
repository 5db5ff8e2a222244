# A snapshot's rows count as new events if their op is c

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Debezium's MySQL connector has the transform `ReadToInsertEvent`, which gives a snapshot's records the `op` `c`, and leaves `source.snapshot` at `first`, `true` or `last`. Produce 500 such records of the card `c1`,
with `source.ts_ms` at the present, and then one insert whose `source.snapshot` is `false`. Run `lately consume --flatten after --rename source.ts_ms=time`, and ask for the last minute.

**Expected.** 1, since a snapshot's rows are skipped.

**Seen,** in 3 of 3 runs. 501, and complete: the whole table counts as having happened at the snapshot. With the `op` `r` the count is 1. The transform was read in Debezium's source, and no real connector was run.

**Cause.** `envelope.change` in `internal/ingest/changes.go` goes by `op` alone, and never looks at `source.snapshot`.

**Fix.** An insert is a snapshot's row if `source.snapshot` is the boolean `true`, or one of the texts `true`, `first`, `first_in_data_collection`, `last_in_data_collection`, `last` and `incremental`. The same goes for that member of an
unwrapped record or a CloudEvent. `--ignore source` hid the member, so an ignored `source` is still read for its clues.

**Cost.** Whoever uses the transform so that those rows count must give `--changes insert,snapshot`. A connector that left the member set after its snapshot would have its inserts skipped, with a warning and a metric
but no flag. No real connector was at hand to rule that out. An unwrapped record shows nothing unless `add.fields` has `source.snapshot`.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream` in `internal/ingest`.
