# A repair refuses the database's count if a row has no key

State: fixed

**Found by** an independent tester, who saw it once.

**How it showed.** A period had a row without any entity's key, which `--skip-bad-rows` left out. `--events` with the database's `COUNT(*)` was refused, with the advice to export again, which changes nothing.

**Cause.** `checkStatedEvents` counted only the rows that the repair loads.

**Fix.** The period's rows without a key count too. Other bad rows don't, since skipping one may remove a true event, and the message says to correct them. Accepting the count both with and without such rows
was rejected: a file that is short by as many rows would pass.

**Test.** `TestAStatedCountIncludesTheRowsWithoutAKey` in `internal/tools/backfill`.

**Cost.** None.
