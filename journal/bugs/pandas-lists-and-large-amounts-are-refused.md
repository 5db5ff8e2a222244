# pandas' lists of numbers and its large amounts are refused

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** One null in a Parquet column of lists makes pandas give every list as floats, and 20 of 20 checks were rejected, as 7.0 was no whole number.
`to_json` writes 1234567.89 as 1234567.8899999999, and the file was refused for its digits. No advice helped.

**Cause.** A list's element had to be spelled as an integer, though a string field takes `123.0`. A decimal was read from the text alone.

**Fix.** An element may end in `.0`, with up to 15 digits. A decimal that doesn't fit is read once more as its float's shortest form, if its text is exactly what printing that float gives, and the form has at most 15 digits.

**Test.** `TestEqualListsHaveOneSpelling` and `TestDecimalsConvertExactlyOrNotAtAll` in `internal/schema`.

**Cost.** None for a value that fits.
