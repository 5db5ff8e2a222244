# Callers with a 10 ms timeout keep failing

State: open

Found by an independent tester.

**How it shows.** With one of three busy nodes dead, 70 to 90% of checks with a timeout of 10 ms failed for as long as it was away, and none with 2 s. The first calls of the Python and Java clients may take 100 ms. At twice the capacity, as little as 23% of the capacity was answered.

**Cause.** Not fully traced. Each node sheds by itself, so its work on a check that another node refuses is wasted. `Client.patience` may wait for a frozen primary past the check's timeout, and `COLD_START` in the thin clients overrides it.

**Lead for a fix,** untried. Let all nodes shed the same checks, cap the patience, and open connections at start-up.

**Test.** `TestKnownChecksWithAShortTimeoutLoseOnlyTheExcess` in `internal/proof/sim`.
