# Debezium's placeholder for an unchanged value is saved as a value

State: fixed

Found by an independent tester.

**How it showed.** An update left a device's long fingerprint alone, so PostgreSQL's log lacked it, and Debezium wrote `__debezium_unavailable_value`. One payment from one device gave 2 devices, complete.

**Cause.** Nothing knew the placeholder.

**Fix.** `internal/ingest/unavailable.go` knows the forms that Debezium's source gives it: text, bytes in each encoding, an array's one element, its bytes as numbers, a UUID, and an `hstore`. A column that the mapping would read inside such a value is unknown too.
The row before supplies the value if the record has it. Otherwise the event is saved without it, and is [ambiguous](../ambiguous-records.md).

An independent tester found that `--flatten` of an `hstore` still hid the placeholder under `--absent`, and that of a `jsonb` made the record invalid. Every field that such a record lacks is now unknown.

**Not taken.** Rejecting the record would lose its counts, and stop a stream that has no dead-letter topic. Treating it as a string that is too long would store an abbreviation, which is again one more member.

**Test.** `TestDebeziumsPlaceholderIsNoValue` and `TestDebeziumsPlaceholderIsTheValueBeforeTheUpdate` in `internal/ingest`. No real connector was tried.

**What remains.** A connector's own choice of another placeholder is read as a value. A geometry [has none](a-value-had-two-spellings-in-a-stream-and-an-export.md).
