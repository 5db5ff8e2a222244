# A key with fixed decimals counted as another

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** pandas with `float_format="%.2f"` writes a numeric key that has a gap as `4021.00`. DuckDB writes a `DECIMAL` key as `4021.000`, and polars puts one into JSON as the string `"4021.000000000"`. Each was saved as that text, with no note, and the merchant 4021 had 0 payments for 50, complete. A no-break space or a byte-order mark joined a key in the same way.

**Cause.** The reader doubted only a single zero, passed three as thousands, and took JSON's text for a client's. Each format had its own list of doubts.

**Fix.** `findTrace` is the one list, and `keyText` refuses any number of zeros in a compared value of any file, until `--numeric` or `--verbatim`. [The design](../what-a-files-key-means.md) says why it refuses and doesn't convert.

**Cost.** A JSON file whose keys really are `2.0` or `None` now needs `--verbatim`.

**Test.** `TestAKeyWithZeroDecimalsHasOneReadingInEveryFormat` and its neighbours in `internal/ingest/keytext_test.go`.
