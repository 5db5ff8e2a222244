# A new object skips events that were removed and imported again

State: fixed

Found by an independent tester.

**How it showed.** A repair removed events, and an import brought them back. An object that awaited its fill didn't get them, and the fill marked it complete.

**Cause.** Such an object remembers the IDs that it has had, and that memory outlived the repair.

**Fix.** Under rules 4 the shard lists the repairs that begin while an object is being filled, and mixes the last one that covers an event into its ID (`lastRemoval`). So the old IDs of that period match nothing, by whatever path an event comes again, and those of other periods stay.

**Test.** `TestANewObjectGetsEventsThatWereRemovedAndCameAgain`.

**Cost.** About 25 bytes in the snapshot for each such repair, until the next repair that finds no object being filled.
