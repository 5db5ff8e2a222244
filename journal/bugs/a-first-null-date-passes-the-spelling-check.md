# A new Avro stream passes the check of spellings if its first record has no date

State: partly fixed

Found by an independent tester. Release 18b4357 counts two as well: the fix (9ee6035) is incomplete.

**Steps.** Give `card` a distinct set of the string field `day`. Import a Parquet file in which `day` is a date. Start a consumer on an empty Avro topic whose `day` is an optional date.
Produce a record with a null `day`, and two seconds later one with the file's date.

**Expected.** The stream is refused, as `docs/kafka.md` says of a new stream on a cluster that has events, or the set has one member.

**Seen,** in 2 of 2 runs. The consumer only warns ("a new stream would be refused; this one goes on"), and the set has 2 members, complete. If the first record has the date, the stream is refused.

**Cause.** `refuseIfMixed` in `internal/tools/consume/trial.go` calls `refuseIfNew` with the count of records that were no events, so one saved event makes the stream established.
The check goes by values, though the Avro schema shows the type in the first record.

**Fix.** The check goes by the type. A null counts if its union has a date, or a timestamp in microseconds or nanoseconds. A sibling is fixed with it: such a timestamp passed if the first one fell on a whole millisecond.

That alone left the tester's steps wrong, and so were those with a date in the first record. The consumer knew of earlier events only if their IDs were forgotten, so it missed an import of the last 10 minutes.
It asks each shard whether it has any event (`InspectHasEvents`), once every node knows rules 4.

**Still open.** The type must be in the first event. A date inside a record that is null there, or one that a later schema adds, comes when the stream is established, and gets at most the warning.

**Cost.** Beside earlier events, a new stream needs `--verbatim` for such a key, member or ID even if all its values are null or whole milliseconds.

**Test.** `TestATrialJudgesAvrosSpellingByItsTypes`, and for the rest `TestKnownATrialSeesADateInsideANullRecord`, in `internal/ingest`;
`TestANewStreamConfirmsAnAvroDateOnlyBesideOtherEvents` in `internal/proof/e2e`.
