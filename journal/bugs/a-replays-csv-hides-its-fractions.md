# DuckDB rounded the fractions of a replay's CSV

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A merchant's rate of chargebacks was 0 for the first 30,000 payments. DuckDB took the column for integers, and silently rounded 25,415 of 55,714 rates. polars failed on the file.

**Cause.** The CSV had `0` for a whole float or decimal, and those tools take a column's type from its first rows.

**Fix.** A column of floats, or of decimals with places, always has a point: `0.0`. Parquet always had the types.

**Cost.** Two bytes for each whole value. A program that compares the cells as text sees the change.

**Test.** `TestACSVsFloatsAndDecimalsNeverLookLikeIntegers` in `internal/tools/replay`.
