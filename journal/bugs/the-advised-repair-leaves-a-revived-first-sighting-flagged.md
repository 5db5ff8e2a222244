# The advised repair leaves a first sighting flagged, and advises nothing more

State: fixed

Found by an independent tester. It came with the proof of runs of sightings. Release 18b4357 doesn't have it.

**Steps.** Start three nodes with one shard, and a type `card` with `seen: {keep: 30d}`.

1. Import events of c from 50, 25 and 3 days ago, and of another card from 80 and 70 days ago.
2. Repair the day of 70 days ago, with a file that adds an event of c. Its first sighting is now incomplete, and the command prints a repair from the oldest event on.
3. Run that repair with all events.

**Expected.** The first sighting is complete.

**Seen,** in 3 of 3 runs. The repair exits with 0 and prints no advice, but the first sighting stays incomplete. A repair from 1970 clears it, which nothing suggests.
In random runs a repair that adds an old event also flagged a first sighting and printed no advice at all.

**Cause.** `noteRevivedRun` in `internal/engine/latefirsts.go` adds the time to `lateFirsts`. `settleLateFirsts` clears only times from `keep` and a bucket after the repair's start, even if the shard has no earlier event.
The advice, from `settledHistory` in `internal/tools/backfill/advice.go`, starts at the oldest event. So a first sighting within `keep` of that is never cleared. The ledger doesn't report `lateFirsts` to the tools.

**Fix.** If the shard's ledger has no event of the entity type before the repair's start, no earlier sighting can be missing, and `settleLateFirsts` clears the whole period.

**Not changed.** Such a flag alone still prints no advice. A set notes only times, and not whether any member still has one of them as its first sighting, so the advice would outlast the flags.
[The manual](../../docs/import.md) names the repair that clears it.

**Test.** `TestTheAdvisedRepairCompletesAFirstSightingWithinKeepOfTheOldestEvent` in `internal/tools/backfill`.
