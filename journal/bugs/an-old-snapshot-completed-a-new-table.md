# A snapshot from before a table was added made it complete

State: fixed

**Found by** an independent reader of the code, and shown in the engine.

A table that takes events was added at 13:00, and loaded from last night's export. A card that had been blocked at noon was in neither, and was trusted to have no row.
The end of any load had ended the new object's gap, and the command only warned.

**Fix.** A shard notes when the table began to take events. The gap ends once a first load or a replacing one has ended as of that time or later, or once a fill reaches back to an older load's time. The command says which is still due.

**Considered and dropped.** Comparing with the end of the gap needs no new number. But that end allows for events that are stamped ahead, and is a minute later for a new entity type, so applying a schema and then exporting at once would
have left the table flagged. Refusing the load would withhold rows that a fill can complete.

**A wrong first fix** let any later load end the gap. One without `--replace` leaves the row of a card that was unblocked in between. Replay had the same mistake, for events that begin between two snapshots.

**A second case.** A fill or a repair also ended the flag of a raised `keep`, and a repair that of a clock that was set back. Events bring back no loaded row, and remove no row from the future. Now only a load with `--replace` ends those.

**Tests.** `TestASnapshotFromBeforeATableWasAddedLeavesItIncomplete` and `TestNoEventsMakeUpForLoadedRowsThatHaveExpired` in the engine.
