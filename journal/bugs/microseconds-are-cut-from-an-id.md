# Events merge because microseconds are cut from their IDs

State: fixed

Found by an independent tester.

**How it showed.** With `--id-from card_id,created` and an Avro `local-timestamp-micros`, five payments of one millisecond counted as 1, complete.

**Cause.** Avro's local timestamps and times of day, and all of Parquet's, are written to the millisecond, also in a key, a member or an ID.

**Fix.** Such a value is [ambiguous](../ambiguous-records.md) if digits were cut, until `--verbatim`. Keeping the digits was rejected: clusters hold the short spelling, so members and IDs would count twice after an upgrade.

**Test.** `TestATimeThatLosesItsMicrosecondsInAnIDIsAmbiguous`.

**Cost.** Such a Parquet file needs `--verbatim`, or the column as text.
