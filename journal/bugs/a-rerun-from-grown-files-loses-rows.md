# The rerun of a `--disjoint` import from files that have grown loses rows

State: fixed

Found by an independent tester. The fix for finishing an import from a longer export caused it, and no release had it.

**How it shows.** Kill `import --disjoint --before T eu.jsonl us.jsonl` halfway, add 1,000 rows from `T` on to each file, and run it again. It exits with 0, and 104,000 of 105,000 events count, all complete. Repeated rows in the first file do the same.

**Cause.** An unfinished import is recognised in two ways: by its events, wherever they stand, or as the files' first rows. Only in the second way does its number of rows bound its updates, but `importChunks` applied that bound to both. Rows that were left out pushed the last true rows past it.

**Fix.** An import that is recognised by its events takes the present files' number of rows (`chooseNote` in `internal/tools/backfill`).

**Test.** `TestAnImportIsFinishedFromFilesWhoseRowsHaveMoved`, which counted 7,100 of 8,100 before the fix.

**Cost.** None.
