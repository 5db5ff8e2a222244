# The tests of a burst's order could pass without judging any burst

State: fixed

Found by a review of the code, in release 1bcdac62.

**How it showed.** On a busy machine a primary can fall silent, and a check is then sent again, and may be flagged. So the tests had been loosened: one silence excused every flag of its burst, and the order too. A change that made every burst cause a silence would have passed.

**Fix.** A burst with a silence or a failover no longer counts. The tests run bursts until they have their full numbers, 200 and 5, that pass the earlier rule: no flag, and one exact order. They fail if fewer than one in 20 is undisturbed. A disturbed burst must still let no more attempts through than a limit allows.

**Tests.** `TestABurstThatMixesBothWaysOfSavingHasOneOrder` and `TestRacingChecksWithLargeAnswersLeaveTheirEventsOut` in `internal/proof/e2e`.
