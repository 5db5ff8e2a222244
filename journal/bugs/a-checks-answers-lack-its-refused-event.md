# A check's answers lack its refused event

State: fixed

Found by an independent tester, in 4 of 10 runs with faults. No release has it: it came with [the fix that answers from one moment](answers-from-two-moments.md).

**Steps.** Send a check that saves after, with an event that is too late or too early, and with questions about one entity both with and without `exclude_event`. Let its second round trip time out.

**Expected and seen.** An ordinary answer counts the check's event, or the check fails. It returned complete answers without the event, and the event as `unknown`, for which the docs say that the answers are good.

**Cause.** The first round trip answers all the questions, and the second only carries the event. The client took the verdict on the event from the second alone, and a query without questions fails no check.
So it ignored that the copy which answered had refused to count the event. A too early event that was on time for the second round trip had the same result, without any fault.

**Fix.** `Check.decode` (`internal/client/check.go`) discards an ordinary answer that comes with a verdict against the event, whatever the reason. At the check's end that question fails with `unavailable`,
and so does the check unless it is partial. If the second round trip brings a rejection, the check reports that instead. Failing at once would have hidden every such rejection.

**Siblings.** If the first round trip has counted the event and the second fails, the answers are right, and stay. A check that saves first has its ordinary questions in a query of their own, and one that doesn't save has no event to count.

**Test.** `TestACheckGivesNoAnswerThatLacksItsEvent` in `internal/client`. Four of its cases failed before the fix.

**Cost.** Such a check fails, and may be sent again.
