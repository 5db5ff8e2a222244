# A fill clears the marks of given-up events

State: fixed

Found by an independent tester.

**How it showed.** Three events of a card were given up, so its count was 2, incomplete. A new object was then filled from a file with all five. The count stayed 2, and was complete.

**Cause.** `store.write` cleared an event's mark for any update of it, but a fill's update reaches only the chosen objects.

**Fix.** Under rules 4 a fill writes in a mode of its own, which leaves the mark.

**Test.** `TestAFillLeavesTheMarkOfAGivenUpEvent`.

**Cost.** The filled object is flagged too, until the event is saved or repaired.
