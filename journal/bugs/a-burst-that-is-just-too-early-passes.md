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

**Not changed.** Until the mark arrives, a check with an ordinary event lacks the rejected ones, whose own answers were flagged.
The manual allows that: an answer may count an event that is never saved, so a later one may be lower.

**A second way,** which that fix left. A check that saves after asks its questions with `exclude_event` first, and sends its event in a second round trip, which brings the rejection. If that got no reply in time,
and no question had to count the event, the check returned complete answers beside `unknown`. No later check counted the event, however late or early it was.
On three nodes, with events 150 s ahead and timeouts of 0.2 to 3.2 ms, 25 of 1,200 attempts passed a limit of 10 with no flag. The tester saw it with timeouts of 20 ms.

The first reply already says that its copy refuses the event, so the client now sets `may_miss_concurrent` on those answers (`Check.leftOutRefusedEvent`). In the same run none passed, and 32 were flagged.
The tester's record check of planned changes then had no break, where it had 46 of this family.
Failing the questions would take from a partial check an answer that is right.

**Cost.** Checks that count pending events are flagged if their event is 59 to 61 s ahead or 299 to 301 s late, even if it is then saved.

**Tests.** `TestAnEventThatIsJustTooEarlyIsMarked` in `internal/engine`, `TestAnEventNearTheLimitsOfLatenessIsNotCalledTaken` in `internal/replicaset`, and `TestABurstThatIsJustTooEarlyIsFlagged` on real processes. All failed before.
The second way ended when a check became [one operation](../one-operation.md), whose only reply brings the rejection: `TestACheckGivesNoAnswerThatLacksItsEvent` in `internal/client`.
