# A fill is refused after an import of erased rows

State: fixed

Found by an independent tester.

**How it showed.** An operator imported a file, erased a card, imported other rows of the same day, and added an object. Its fill from both files was refused: "the files have other events or values".

**Cause.** The second import told its rows from the first one's by their IDs. For an erased row the shard said only that it was erased, so the import didn't send it. The ledger then lacked rows that the files had.

**Fix.** The import asks for such a row's ID too, with `InspectByID`, and sends the row if the shard has never taken it. The shard enters it only in its ledger, as it does outside a span.
That fix still skipped an erased row if its span's IDs were forgotten, even with `--disjoint`, unless another row needed that flag.
Such a row is now undecided like any other, so the import needs `--disjoint` or a repair, and then sends it.

**Test.** `TestAFillAcceptsErasedRowsThatWereImportedAmongOtherEvents` and `TestAnErasedRowAmongForgottenEventsIsNotSkipped` in `internal/tools/backfill`.

**Cost.** One more query for each 256 compared updates, if any of them is erased. An import whose only undecided rows are erased is refused, as it would have been before the erasure.
