# A local timestamp in a field ignores `--time-zone`

State: fixed

Found by an independent tester.

**How it showed.** A Parquet row had a notice at 12:00 in Tokyo about a payment of 11:00, both without a zone. With `--time-zone Asia/Tokyo`, the notice came 8 hours before its payment, trusted.

**Cause.** Only the event's time went through the zone. A number field took the clock's count as Unix milliseconds.

**Fix.** A number field's local timestamp is placed in the zone, and is refused without one (`internal/ingest/timefields.go`). The column's type counts as a use of the flag, so a file
whose values are all null needs the same flags as the others. The same fault had three more forms:

| Form | Before | Now |
| --- | --- | --- |
| Impala's 96-bit timestamps, and Debezium's typed ones in Avro, with `local-` | the time was placed, and the field wasn't | both are |
| Avro's and Protobuf's own timestamps | refused as text, so a stream couldn't bring what an import could | read as Parquet's are |
| A bare number or text, as in Debezium's JSON | no way to place it | `--time-fields`. Nothing in such a record says that the value is a time |

An independent tester found two more, both under `local-`. A Parquet file whose local clocks are labelled as UTC had its time placed and its field not. And `--time-fields` moved a true instant of Avro or Protobuf, though the time stayed.

Taking any text that looks like a time was rejected: an Avro date would have become midnight in UTC, which ignores the zone again.
String fields are unchanged, since clusters hold keys and IDs in that spelling.

**Test.** `TestALocalTimestampInAFieldIsPlacedInTheZone`, `TestFieldsFollowTheTimeWhereTheFormatNamesNoZone`, `TestAvrosTimestampsInANumberField` and `TestProtobufsTimestampInANumberField` in `internal/ingest`.
