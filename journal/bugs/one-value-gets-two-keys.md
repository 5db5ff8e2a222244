# One value gets two keys from Avro and Parquet

State: open

Found by a code review.

**How it shows.** Dates, timestamps and bytes are spelt differently by the Avro and Parquet readers. A Parquet `BINARY(4)` is text or hexadecimal, by the file's first values.

**Cause.** Each reader in `internal/ingest` has a conversion of its own, and one of them guesses.

**Lead for a fix,** untried. Use one conversion, by the declared type.

**Test.** `TestKnownBytesGiveOneKeyInEveryParquetFile` in `internal/ingest`.
