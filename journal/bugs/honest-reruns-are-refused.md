# Honest reruns of an import are refused

State: fixed

Found by a judged fault test.

**How it showed.** A killed `--disjoint` import couldn't be finished from a longer export. A file whose killed import a longer export had finished was refused with "can't tell which rows are new".

**Cause.** A note was recognised only by the checksum of a whole file, and the ledger can't show which rows are new among other events.

**Fix.** A note has its files' number of rows, so an import finds the earlier ones that had just its first rows (`findEarlierRuns`). It finishes such a `--disjoint` import by that one's plan, takes those rows as saved, and at its end marks the shorter imports done.

**Test.** `TestAnImportIsFinishedFromALongerExport`, `TestAFileThatALongerOneFinishedIsAlreadySaved`.

**Cost.** One more pass over the temporary file, if an earlier import of the period had fewer rows.
