# The advised repair of a broken run advises itself

State: fixed

Found by an independent tester. It came with the proof of runs of sightings; earlier the answer was wrong and complete.

**Steps.** Start three nodes with one shard, and a type `card` with `seen: {keep: 30d}`.

1. Import events of c from 45 and 20 days ago, and of another card from 20 and 2 days ago. Save a live event of c.
2. At once, repair the day of 20 days ago without c's event. Run the repair that the command prints, several times.

**Expected.** The first sighting becomes the live event's, complete. Or the advice says to wait, and names a period that covers that event.

**Seen.** Each repair exits with 0, leaves the first sighting incomplete, and prints the same command again. If c was also seen 3 days ago, one repair is enough.

**Cause.** `settledHistory` in `internal/tools/backfill/advice.go` ends the advised period at the last settled event. The sighting after the gap is newer, so `provesRun` in `internal/engine/brokenruns.go` fails again.
The advice changes only once that sighting is five minutes old, and doesn't say so.

**Fix.** The advised period, from `allHistory`, ends after the newest event. If that is too recent for a repair, the advice says when to export the files, as any other does.

**Cost.** On a cluster with live events, the advised repair can start only after about five minutes, or once the streams have passed its end.

**Test.** `TestTheAdvisedRepairCoversARecentSightingAfterABrokenRun` in `internal/tools/backfill`.
