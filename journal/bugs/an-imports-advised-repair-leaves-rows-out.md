# The repair that a refused import prints leaves the rest of its files unloaded

State: fixed

Found by an independent tester.

"Going live with history" (`docs/import.md`) says of the import: "If hours have passed and it can't tell which rows are new, run the repair that it prints." That repair covers only
the rows that the import couldn't decide, which may be one minute of ten days. It exits with 0, and nothing says to import again. The rest of the history is never loaded, and
answers are short and complete. No fault is needed. 18b4357 does the same.

## Steps

1. Start three nodes with 6 shards, and a counter with `keep: 30d, bucket: 1m`.
2. Save over 256 minutes of events, so that the ledger merges spans. In place of waiting, import 40,000 events, 400 ms apart and from five hours ago, with `--disjoint --unique-ids`.
3. Export 10,000 events of the last ten days, and those of step 2 up to the whole minute after their first. Import that file.
4. The import is refused with "Nothing was changed", and prints `lately repair --from 10:16 --to 10:17 FILE...`. Run that with the same file.
5. Ask for 29 days.

## Expected and seen

All 50,000 events should count, or the advice should name what is left to do. The repair says "150 events loaded, 10,000 left out by the flags. Repaired the events", and
exits with 0. Then 40,000 count, all complete (3 of 3 runs). If step 2 has only an hour of events, the import is accepted and all count (2 of 2).
Running the import once more after the repair loads the rest, but neither the manual nor a message says so. The manual's next step, a comparison with one's own database, would show the gap.

The table in "When an import is refused" has the same advice. So does the refusal of a repeated `--disjoint` import after `lately recover`, whose printed period was also shorter than its file's.

## Cause

`chooseNote` (`internal/tools/backfill/import.go`) gives `refuseUnknown`, `refuseChanged` and `refuseDisjoint` only the period of the undecided rows, while the refusal drops the new rows too.
`refuseRest` and `refuseHalfLoaded` print the files' whole period.

**Fix.** All three propose the repair of the files' whole period. Keeping the short repair and adding "import again" was rejected: the repair ends with 0, and whoever stops there has short, complete answers.

**Sibling.** The refusal beside an unfinished repair names that repair's period, and says to run the refused command again.

**Test.** `TestTheRepairThatARefusedImportPrintsLoadsAllItsRows` in `internal/tools/backfill`.

**Cost.** The repair is longer, and needs an export of all events of the files' period.
