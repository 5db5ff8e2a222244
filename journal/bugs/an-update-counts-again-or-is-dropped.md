# An update of a row counts again, or its change is dropped

State: fixed

Found by an independent tester.

**How it showed.** With PostgreSQL's default replica identity, editing a note doubled a spend. So did `source.table` in the ID. With the row's own ID, 20 declines counted as 0. All were trusted.

**Cause.** `compareIDs` sent an update without its earlier row as an event, took any part outside the row for a place in the log, and compared nothing but the ID.

**Fix.** It passes over the names of the table, and takes only known places and times for a change. The other cases are ambiguous. So is the update of a primary key without the row before, unless the ID has `kafka:key`. A skipped update is flagged at its row's time, however old that is. Under `--changes insert`, a record with only `__deleted` lacks its mark, since it may be an update. See [the decision](../ambiguous-records.md).

**Test.** `TestAnAmbiguousRecordIsRefusedOrFlaggedUntilTheMappingSettlesIt`, `TestTheUpdateOfAnOldRowsUsedValueFlagsItsObjectUntilItIsIgnored`, `TestABulkUpdateThatKeepsItsIDsIsFlaggedOnlyIfItMayChangeAUsedValue`.

**Cost.** Where updates count, the earlier row's used fields are read too. That was not timed.

**Later.** Another tester sent failed, pending, failed under the manual's ID of row and outcome, and got 2 events of 3. That mapping gives two events one ID, and a shard can't tell the second from a resend.
No mapping could say what was meant, so `--uncompared` lets the place in the log tell events apart without making every update one. Test: `TestAValueThatReturnsIsAnEventIfTheIDHasAnUncomparedPlaceInTheLog`.
