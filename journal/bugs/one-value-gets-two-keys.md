# One value gets two keys from Avro and Parquet

State: fixed

Found by a code review.

**How it shows.** Dates, timestamps and bytes are spelt differently by the Avro and Parquet readers. A Parquet `BINARY(4)` is text or hexadecimal, by the file's first values.

**Cause.** Each reader in `internal/ingest` has a conversion of its own, and one of them guesses.

**Fix.** The declared type decides. Plain bytes are hexadecimal, or text with `--verbatim`, and a column whose first values contradict that is refused. A date is `2027-01-05` from both formats, and a timestamp keeps its microseconds from both.

**Test.** `TestPrintableBytesAreHexadecimalToo`, `TestBinaryColumnsAreReadAsHexadecimal` and `TestADateOrATimestampIsTheSameTextFromAvroAndParquet` in `internal/ingest`.

**Cost.** Impala's text needs `--verbatim`. A key that is an Avro date, a Parquet timestamp finer than a millisecond, or printable bytes of fixed length is spelt anew, so its history needs a repair. An Avro date as the event's time needs `--time-zone`.
