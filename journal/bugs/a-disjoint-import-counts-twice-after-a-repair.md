# A `--disjoint` import that a repair has stopped counts twice when it is run again

State: fixed

Found by an independent tester.

`docs/import.md` says that a later repair "must include the notices in its files", that "a repair that begins meanwhile stops a fill or a `--disjoint` import: run that again", and that
"you can also import the same file later. No event counts twice". The stopped import itself says "run the same command again once that has ended". Doing so doubles its rows, complete.
A false `--disjoint` is a known limit, but here the command asks for the rerun, and the catalog has a note of exactly these events.

## Steps

1. Start three nodes with 12 shards and daily buckets. Import 600,000 payments of five days, with `--disjoint --unique-ids`.
2. Start `lately import --disjoint --unique-ids` on 100 notices of those days. Pause it once `/v1/jobs` lists its note, in place of a slow link.
3. Repair the five days from both files.
4. Let the import go on. It fails with "another import or repair has changed the same shard meanwhile; run the same command again once that has ended". Run it again.

## Expected and seen

The rerun should find its rows saved, or be refused. It says "100 events saved" and exits with 0, and 600,200 of 600,100 events count, all complete (3 of 3 runs in which the pause came in time).
The same happens if the import has ended before the repair, and is repeated after it (2 of 2, and on 18b4357 too). With no repair, the rerun says "100 already saved" (2 of 2).
With 60,000 notices the rerun is refused, so it takes a file that is small beside the repair's.

## Cause

A repair that overlaps an import takes its note out of force (`importsInForce` in `internal/tools/backfill/note.go`), and `readNotes` deletes its sample from `known`. Only the repair's own sample of
256 updates can then recognise the rows, and it seldom has one of a small file. So `chooseNote` takes the rerun for a new import. The note that is out of force still has the files' checksum, and could refuse it.

**Fix.** What the notes know of a repaired period is kept apart, and `--disjoint` is refused for those events, unless the repair's sample shows that it lacked that job's events.
The message says that they count already if the repair's files had them, and names `--force` for the case that they didn't.

Refusing every import whose note a repair has voided was rejected: a file of some size that a repair has removed is provably gone, and may come again.

**Tests.** `TestASmallDisjointImportIsNotRepeatedAfterALargeRepair` and `TestADisjointImportCanFollowTheRepairThatRemovedIt` in `internal/tools/backfill`.

**Cost.** A small file that a large repair has removed needs `--force` to be imported again.
