# After the upgrade, a disjoint file is refused for having an earlier one's size and period

State: fixed

Found by an independent tester. Release 18b4357 loads it: the guard for that release's imports (9ee6035) caused it.

**Steps.** Make three files of 1,000 events with distinct IDs, all at yesterday's midnight, as the parts of an export with dates for times are. Import two with `--unique-ids --disjoint` under 18b4357.
Upgrade, and import the third in the same way.

**Expected.** It loads, or the refusal says what is in doubt and names the flag that overrides it.

**Seen,** in 2 of 2 runs. "--disjoint is wrong: the cluster has some of these events. Leave out the files that were imported, or run a repair". The cluster has none of them, and an operator who leaves the file out loses its rows.
`--force` loads it rightly, but the message doesn't name that. With 999 rows it loads.

**Cause.** `resemblesEarlierRelease` in `internal/tools/backfill/note.go` is a guess from the count and the period, and `chooseNote` reports it with the message for a certain overlap.

**Fix.** The guess has its own message, which says what is in doubt: give `--force` if the earlier import had other rows, and otherwise run the printed repair.
The refusal stays, since without it a file that the earlier release [read with other IDs](one-value-gets-two-keys.md) counts twice.

**Cost.** Such a part needs `--force`.

**Test.** `TestAnotherPartOfAnEarlierReleasesExportLoadsWithTheFlagThatIsNamed` in `internal/tools/backfill`.
