# The judges excuse some bugs

State: fixed

Found by a review of the tests and the manual.

**How it shows.** `lately verify` and the simulator passed while pending events were lost, and while bursts passed their limit with no flag.

**Cause.** In `internal/proof/verify/judge`, `judgeRacingAfter` compares only checks within 1.5 s, `pendingSince` excuses events near the limit of lateness, and `judgeRetry` accepts `unknown` for any retry. The simulator's `couldReachNewPrimaries` excuses a sender that was cut off.

**Fix.** Each excuse goes with its bug. `judgeRacingAfter` compares checks within 25 s, `pendingSince` holds every `pending` event to the promise, and `couldReachNewPrimaries` is gone. `judgeRetry` accepts `unknown` only from a call that didn't wait, was refused for load, used half of its timeout, lost its connection or met a fault. `judgePositions` wants equal answers at equal positions.

**Test.** In `internal/proof/verify/judge`, `TestABurstIsJudgedForAsLongAsItsEventsArePending` fails with the span of 1.5 s, and the cases "retry is unknown with no cause" and "two answers at one position" cover the last two.
