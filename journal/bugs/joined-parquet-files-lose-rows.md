# Parquet files that are joined lose rows

State: fixed

Found by an independent tester.

**How it showed.** `cat part-*.parquet`, which works for CSV and JSON, gave an import of 1,000 of 3,000 rows, and exit code 0. With an empty last part it loaded nothing.

**Cause.** Only the last footer is read, and its offsets count from the start of the data. If the parts have one layout, those fit the first part's pages.

**Fix.** The reader looks past the last column chunk for a place where one file's magic meets the next one's. If the bytes before it open as a Parquet file, the whole is refused. The magic alone isn't enough, since statistics can hold it as a value.

**Test.** `TestParquetFilesThatAreJoinedAreRefused` and `TestParquetsMagicInAValueIsText` in `internal/ingest`.

**Cost.** A file's page indexes and Bloom filters at its end are now read once.
