# A repair rebuilds a run of sightings across a removed event

State: fixed

Found by an independent tester. Release 18b4357 has it too: [the earlier fix](a-first-sighting-rests-on-a-removed-event.md) was incomplete.

**Steps.** Start three nodes. `card` has `seen: {keep: 30d}`, and a set of `shop` with `first_seen: true`, `keep: 30d` and `bucket: 1d`.
Import three events of one card at one shop: true ones of 45 and 3 days ago, and a false one of 20 days ago. Add another card's event of 20 days ago.
Repair the days from 46 to 19 days ago with `--force`, from a file without the false event. Ask when the card, and the shop, were first seen.

**Expected.** The gap is now 42 days, so both were first seen 3 days ago. `docs/repair.md` says that a repair which removes events makes such first sightings incomplete, and prints a repair of all history.

**Seen,** in 2 of 2 runs. The repair exits with 0 and advises nothing. Both answers are 45 days ago, and complete. They are flagged if the period begins 44 days ago, and right if the false event is never loaded.
In random histories with older events too, 2 of 12 first repairs that only removed events left such answers.

**Cause.** `doubtLongRuns` in `internal/engine/firstseen.go` doubts only the runs that began before the period. For one that began in it and ends after it, `removeSightings` in `removal.go`
writes the held last sighting and the period's last true one into one row, however far apart they are. The removed event may have been all that joined them.

**Two tries that were dropped.** Leaving the period's sighting out of the row, and doubting that entity's object, made this very case exact. But where it flagged, it flagged the set's counts too, and the command advised nothing.
Flagging the shard when a repair that removes events wrote such a row relied on the tool's counts. A span has no count once `repair --entity` has rebuilt another card of that shard, and the wrong answer came back (2 of 2 runs).

**Fix.** A repair [proves each run, or flags its member](a-first-sighting-rests-on-a-removed-event.md#fix). That page has the cost.

**Tests.** `TestARunThatARepairRebuildsAcrossARemovedEventIsIncomplete` and `TestARunDoesNotRestOnAnEventRemovedAfterAnEntitysRepair` in `internal/tools/backfill`.
