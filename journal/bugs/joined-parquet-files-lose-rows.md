# Parquet files that are joined lose rows

State: fixed

Found by an independent tester.

**How it showed.** `cat part-*.parquet`, which works for CSV and JSON, gave an import of 1,000 of 3,000 rows, and exit code 0. With an empty last part it loaded nothing.

**Cause.** Only the last footer is read, and its offsets count from the start of the data. If the parts have one layout, those fit the first part's pages.

**Fix.** The reader looks for a place where one file's magic meets the next one's. If the bytes before it open as a Parquet file, the whole is refused. The magic alone isn't enough, since statistics can hold it as a value.

**A failed try.** It first looked only past the last column chunk. Another tester's last part was longer in an ignored column, so its chunks reached past the seam, and 1,000 of 2,000 rows were loaded.
The earlier parts can't be longer than the whole less the last part's chunks, so the reader now searches that many bytes from the start.

**Test.** `TestParquetFilesThatAreJoinedAreRefused`, `TestAJoinedParquetFileIsRefusedThoughItsLastPartIsLonger` and `TestParquetsMagicInAValueIsText` in `internal/ingest`.

**Cost.** As many bytes are read again as a file has in its footer, page indexes and trailing Bloom filters.
