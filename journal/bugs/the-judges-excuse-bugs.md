# The judges excuse some bugs

State: partly fixed

Found by a review of the tests and the manual.

**How it shows.** `lately verify` and the simulator passed while pending events were lost, and while bursts passed their limit with no flag.

**Cause.** In `internal/proof/verify/judge`, `judgeRacingAfter` compares only checks within 1.5 s, `pendingSince` excuses events near the limit of lateness, and `judgeRetry` accepts `unknown` for any retry. The simulator's `couldReachNewPrimaries` excuses a sender that was cut off.

**Fix.** Each excuse goes with its bug. `judgeRacingAfter` compares checks within 25 s, `pendingSince` holds every `pending` event to the promise, and `couldReachNewPrimaries` is gone. The excuse in `judgeRetry` remains.

**Test.** In `internal/proof/verify/judge`, `TestABurstIsJudgedForAsLongAsItsEventsArePending` fails with the span of 1.5 s, and `TestKnownARetryThatGetsUnknownWithNoFaultIsCaught` shows the excuse that remains.
