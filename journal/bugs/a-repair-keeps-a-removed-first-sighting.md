# A repair keeps the first sighting of an event that it removes

State: fixed

Found by seed 473 of `TestAnyPathGivesTheRightNumber`, once payees had changed what it draws.

**Steps.** A set has `first_seen` and a `keep` of 2 hours. A member is seen at 12:00 and at 14:02, which begins a new run. At 14:08, repair the whole period with files that have it only at 13:40 and 13:41.

**Seen.** For some members, the first sighting is 12:00, complete.

**Cause.** The two runs are two rows, which a repair takes in the order of their hashes. If the later run came first, its rewritten row continued the earlier one, which was only then removed.

**Fix.** From rules 5, a repair removes an earlier run that lies within its period before it rewrites the later one.

**Test.** `TestARepairJoinsNoRunThatItRemoves`, which failed before.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
