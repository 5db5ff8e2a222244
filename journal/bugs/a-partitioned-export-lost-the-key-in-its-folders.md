# A partitioned export lost the key in its folders

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** pyarrow and DuckDB name a partition `Merchant%20ID=m1`. The import saved the events for cards alone, and the merchant had 0 for 50, complete. So it did for `shop=m1`, though a plain file with that column is refused.

**Cause.** Only a folder's value was unescaped. A folder that fed no field was no ignored column, so the file seemed to have nothing that could be the missing key.

**Fix.** The name is unescaped too, and any other folder is an ignored column.

**Cost.** Files under `dt=2027-01-05` that lack some entity's key need `--ignore dt` or `--absent`, as they would with such a column.

**Test.** `TestAFolderIsAColumnUnderAnyName` in `internal/ingest`.
