# The rerun of a `--disjoint` import loses or doubles rows

State: fixed

Found by an independent tester.

**How it showed.** An import was interrupted, an object was added or some accounts were erased, and the rerun left rows out. If the import had ended, the same file counted twice.

**Cause.** Such an import resumes by chunk number, and chunks were cut by their encoded bytes, which a new object or an erasure changes. The shard rejected each changed chunk, the tool took that for bad rows, and chunks with new numbers were saved again. A finished import was sent again whole.

**Fix.** The note records the plan (`rerun.go`), and chunks are cut by its number of updates. A finished import sends no numbered chunk. A conflict of a whole chunk ends the import, and prints a repair: that is what becomes of an earlier release's note, which has no plan, if its rows encode differently.

**Sibling.** A late rerun counted rows twice that another import had brought meanwhile. It is refused if the two notes' samples share an event (`TestADisjointImportIsNotResumedOverAnotherImportOfItsRows`). Beyond that, `--disjoint` is the operator's statement.

**Test.** `TestADisjointImportIsRunAgainAfterItsRowsEncodeDifferently`, `TestADisjointImportOfAnEarlierReleaseStopsAtAChangedChunk`.

**Cost.** An earlier release's command can't read the new notes, so an import must be finished by the release that began it, or a later one.
