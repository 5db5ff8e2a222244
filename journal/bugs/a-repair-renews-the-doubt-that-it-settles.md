# A repair renewed the doubt that it settled

State: fixed

**Found by** a review of changed tests. The model test of `internal/tools/backfill` excused every inexact answer of a key whose erased event was stamped ahead.
With the excuse limited to the windows that reach that event, seeds 19 and 27 failed: windows that began an hour later stayed incomplete after a full repair.

**Cause.** An object has one doubt, and a new one is joined to it. A full repair can't tell such an erased event from a later one, so it notes a doubt of that
millisecond. That joined the object's earlier doubt of a later period, which this very repair covers, and gave both the repair's revision. Only a later repair could
then settle it, and that one did the same. The answers were flagged without need, and none was wrong.

**Fix.** Under rules 4, a new doubt replaces an earlier one that the repair under way covers. The repair's own loss marks that period until it ends. A repair of one
entity already dropped such doubts at its start.

**Test.** `TestAnyPathGivesTheRightNumber` excuses only the windows that reach the event, and first sightings, which may rest on it. It fails without the fix.
The case was not run on real processes.

**Cost.** One more lookup for each doubt.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
