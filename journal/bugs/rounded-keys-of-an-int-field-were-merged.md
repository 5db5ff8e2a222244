# Rounded keys of an int field were merged

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** One gap makes pandas hold 16-digit card numbers as floats, and `to_csv` writes `9792000000000004.0`. A device had 25 cards for 50, complete.

**Cause.** For an `int`, the reader looked only for an exponent. The schema's own test for a rounded float applies to numbers, and a cell is text.

**Fix.** `keyNumber` refuses a file's compared `int` from 2^53 on if it has decimals, as was done for a string.

**Test.** `TestAnIntKeyWithDecimalsMayHaveBeenRounded` in `internal/ingest`.
