# One value gets two keys from Avro and Parquet

State: partly fixed

Found by a code review.

**How it shows.** Dates, timestamps and bytes are spelt differently by the Avro and Parquet readers. A Parquet `BINARY(4)` is text or hexadecimal, by the file's first values.

**Cause.** Each reader in `internal/ingest` has a conversion of its own, and one of them guesses.

**Fix.** The declared type decides. Plain bytes are hexadecimal, or text with `--verbatim`, and a column whose first values contradict that is refused. A date is `2027-01-05` from both formats, and a timestamp keeps its microseconds from both.

The first version read a column of fixed length as hexadecimal even if it was all text. An independent tester showed that such IDs then doubled events that had come live, and that such keys split. That column is refused too.

**Open.** The same tester imported a file under the third release with `--disjoint --id-from card,created`, where `created` is a Parquet timestamp with microseconds, and ran the command again after the upgrade. The IDs and the job's checksum differ, so it was taken for a new file, and 10 events counted 20. A lead: refuse `--disjoint` beside an earlier release's note with the same period and count. It has no test yet.

The new spelling also splits what a stream brings on both sides of the upgrade. Consume an Avro topic with the third release, with a `date` as a set's member and in `--id-from`. Upgrade, then produce the same record again and another with the same date. The count was 3 for 2 and the distinct dates 2 for 1, both complete, in 2 of 2 runs. The member's half lasts for the set's `keep` unless the period is repaired. A lead: give Avro its old spelling back, which no stored data contradicts, and refuse the mix instead. This has no test either.

**Test.** `TestPrintableBytesOfFixedLengthAreRefusedUnlessVerbatim`, `TestBinaryColumnsAreReadAsHexadecimal` and `TestADateOrATimestampIsTheSameTextFromAvroAndParquet` in `internal/ingest`.

**Cost.** Text in plain bytes needs `--verbatim`, and binary values that are mostly printable must be exported as hexadecimal text. A key that is an Avro date or a Parquet timestamp finer than a millisecond is spelt anew, so its history needs a repair. An Avro date as the event's time needs `--time-zone`.
