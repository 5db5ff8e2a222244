# The advice for a VARIANT column merged all keys

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** The refusal of a Parquet `VARIANT` advised `--rename merchant.metadata=merchant`. Every row then had one merchant, and a card had 1 for 50, complete. And polars' `Int128` was read as hexadecimal, with its bytes reversed.

**Cause.** A variant's two parts passed for columns. polars writes its wide integers as 16 plain bytes, and names their type only in its Arrow schema.

**Fix.** `unreadColumns` lists what no field can take, each with its cure: lists, maps, variants, wide timestamps and those integers. The last are known by the file's writer, which uses no other plain array of that length.

**Test.** `TestAKeyThatParquetHoldsInAnUnreadFormNeedsACast` in `internal/ingest`.
