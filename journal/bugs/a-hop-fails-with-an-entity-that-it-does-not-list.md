# A hop fails with the overflow of an entity that its list doesn't name

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A check failed with `overflow`, though no member of its list had such a sum. The entity that the event itself named had.

**Cause.** A hop asks about the event's own entity in the first round, in case the list names it. That answer's error failed the check at once.

**Fix.** The error waits until the members are known, and fails the check only if the hop takes that answer.

**Test.** `TestAHopFailsWithTheEventsOwnEntityOnlyIfItIsListed` in `internal/client`.

**Cost.** A check that is to fail asks its other members first.
