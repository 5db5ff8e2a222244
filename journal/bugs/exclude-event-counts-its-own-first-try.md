# `exclude_event` counts the check's own first try

State: open. The first fix is withdrawn. Since a check became [one operation](../one-operation.md), the promise is an exact value or an incomplete one

Found by an independent tester.

**How it showed.** A primary saved a check's event, and its reply was lost. The copy that answered in its place had applied the event, so a new card had one earlier attempt. The answer was flagged, and too high.

**Cause.** The event left in the same packet as the questions that leave it out.

**Fix.** The client holds an entity's write back until that entity's excluding questions have ended (`write.heldBy`). The node counts the event for racing checks from the first question on. Other entities don't wait, so one slow shard still costs a partial check only its own values. If the check ends first, the write leaves then.

**Cost.** A check that saves after and has `exclude_event` takes two round trips instead of one. Its answers with and without the event then [come from two moments](answers-from-two-moments.md) whenever others race with it, as those of a check that saves first do.

**Since a check became [one operation](../one-operation.md),** that fix is undone on purpose. After a lost reply the value may again count its own event, and is then incomplete. `TestAStandInSaysThatItCannotLeaveOutASavedEvent` in the simulator and `TestAValueThatCannotLeaveOutItsOwnFirstTryIsIncomplete` on real processes require that flag.

**Weighed since,** and not built:

- The primary could keep each excluding answer for a few seconds. That helps only a retry at the same node, and here the client can't hear that node.
- The stand-in could subtract the event. That is exact for counts and sums, but not for a last sighting, a maximum or a set, which are what `exclude_event` is mostly for.
- The secondary with the event's [deposit](../deposits.md) could answer the questions just before it applies the event. That is the design with three bugs that [was undone](answers-from-two-moments.md), and every such check would be answered twice.
