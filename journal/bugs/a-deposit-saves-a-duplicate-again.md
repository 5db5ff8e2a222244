# A deposit saves a duplicate again

State: fixed

Found by an independent tester.

**How it showed.** Checks repeated an ID with a new time in the last 0.6 s for which the shard remembered it. They were answered as duplicates, or rejected as conflicts, and 35 s later 12 and 10 of 194 cards counted them.

**Cause.** A holder first compared a deposit with its shard after half a second. The ID had expired by then, so the deposit looked unsaved.

**Fix.** A secondary looks the ID up when the deposit arrives, and keeps nothing if it has that. A deposit that is itself delayed until the ID has expired is still taken as new, like any other try that arrives so late.
The tester's case then still showed 1 card of 193. By reading, that retry's own entry was the one that expired the ID, which is the stated limit of an ID that returns with a new time after `remember_ids`.
But a conflict could count in that way although it was called rejected. So a primary no longer logs an event that it has called a conflict (`TestAnEventThatACheckCalledAConflictIsNeverLogged`).

**Test.** `TestASecondaryKeepsNoDepositOfADuplicate` in `internal/replicaset`.

**Cost.** One more lookup for each deposit, under the shard's read lock. Its time was not measured.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
