# A late alert loses the start of its window, and is trusted

State: fixed

Found by a review of the code and by an independent tester, in release 1bcdac62.

**How it showed.** With a window and a `keep` of 5 minutes, a fifth attempt that was checked 16 seconds late counted four, and nothing was written. A question with no `window` could lose any share of its rows.

**Cause.** The [earlier fix](a-late-record-missed-its-alert.md) tolerated the loss of a tenth of a window, and passed over questions with none. It also moved the window by the delay that the consumer had measured, so the time until a shard answered, as in a failover, was cut off unflagged.

**Fix.** Each window has a fixed start, its length before the event. The answer is doubted if the shard's own start is any later. A condition that reads all of an object's `keep` would then always be in doubt, so the consumer refuses it, and names the cure.
A table is still read as of the check, since it has no window: a row that its `keep` has removed since the event is missing, unflagged.

**Cost.** Conditions with no spare `keep`, or with no `window`, have to be changed. The manual's own example was one.

**Test.** `TestALateRecordIsJudgedByTheWindowBeforeIt` and `TestAnAlertsWindowsStartBeforeItsEventAsFarAsTheirKeepAllows`. The tester's case without a window now ends at the refusal.
