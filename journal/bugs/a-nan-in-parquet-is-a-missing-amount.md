# A NaN in Parquet is a missing amount

State: fixed

Found by an independent tester.

**How it showed.** Five payments of 100 and four of NaN gave 500, trusted. The same rows in JSON were refused.

**Cause.** The reader took NaN for a data frame's null.

**Fix.** It is read as JSON's bare NaN, so its row is bad until `--null-values NaN`.

**Test.** `TestANaNInParquetIsBadUntilItIsDeclaredANull`.

**Cost.** A file whose writer keeps NaN for missing values needs that flag.
