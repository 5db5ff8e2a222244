# A burst that is stamped just too early passes its limit, with no flag

State: fixed

Found by an independent tester. 18b4357 has it too. It remains of [an earlier bug](pending-event-ends-rejected.md).

**Steps.** Send 50 checks that save after on one card, 30 ms apart, with events that are stamped 60.8 s ahead.

**Seen,** in 3 of 3 runs. Each is `unknown`, with a complete count of 1, so all 50 pass a limit of 10. The events are logged as given up, and the card stays at 0, complete.
Events that are 300 to 301 s late do the same for a moment.

**Cause.** A read gives an event a second of slack at both limits, and its entry gives none. So a check counts the event, its entry rejects it, and the next check lacks it.
The sender's mark comes up to 250 ms later, and `markMissing` dropped that of an early event as impossible.

**Fix.** Under rules 4, a shard takes the mark of an event that is up to 2 s too early. And a check whose unsaved event is within a second of either limit says `may_miss_concurrent`,
which covers the time until the mark, and a cluster that has yet to switch. None of the 50 now passes without a flag.

**Not changed.** Until the mark arrives, a check with an ordinary event lacks the rejected ones, whose own answers were flagged. The tester also saw checks with `exclude_event` and a timeout of 20 ms
get answers beside `unknown`, for an event that was plainly out of time and never counted. That was not traced.

**Cost.** Checks that count pending events are flagged if their event is 59 to 61 s ahead or 299 to 301 s late, even if it is then saved.

**Tests.** `TestAnEventThatIsJustTooEarlyIsMarked` in `internal/engine`, `TestACheckWhoseEventMayEndOutOfTimeSaysThatItMayMissAttempts` in `internal/host`, and `TestABurstThatIsJustTooEarlyIsFlagged` on real processes. All failed before.
