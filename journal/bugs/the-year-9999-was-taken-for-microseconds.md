# The years 1971 and 9999 were taken for other units

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A blocklist wrote `9999-12-31T23:59:59Z` for "never". The load was refused, since that "looks like Unix microseconds". A date in 1971 "looked like Unix seconds". As a number, the year 9999 got the advice that would have read it as a day of 1978.

**Cause.** Every time outside the range was explained as a wrong unit.

**Fix.** Only a time that is ten times beyond the range is. The others are told the bound, and in a file's field `--null-values`. The range itself stays, since expressions and stored rows rely on it.

**Test.** `TestTheAdviceForATimeFieldLeavesTheTimeAsItIs` in `internal/ingest`, and the test of `ParseTime` in `internal/wire/api`.
