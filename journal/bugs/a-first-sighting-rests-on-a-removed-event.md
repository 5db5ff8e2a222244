# A first sighting rests on an event that a repair has removed

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes. `card` has `seen: {keep: 30d}`, and a set of `shop` with `first_seen: true`, `keep: 30d` and `bucket: 1d`.
2. Import three events of one card at one shop: true ones of 45 and 3 days ago, and a false one of 20 days ago. Add another card's event of 20 days ago.
3. Repair the days from 21 to 19 days ago with `--force`, from a file without the false event. It exits with 0, and advises nothing.
4. Ask when the card, and the shop, were first seen.

## Expected and seen

Without the false event there is a gap of 42 days, so both were first seen 3 days ago. `docs/repair.md` says that answers are exact after a repair, or that it exits with 1 and flags them.

Both answers are 45 days ago, and complete (2 of 2 runs). They stay so for as long as the card is active. So a dormant card that came back doesn't look new.
In random histories, a repair that removed a fifth of its period's events left 1 to 4% of all first sightings too early and complete.

Controls: both are right if the false event is never loaded, or if the repair covers all history.

Release 18b4357 has it too.

## Cause

`removeSightings` (`internal/engine/removal.go`) leaves a row alone if neither its first nor its last sighting is in the period, and keeps `held.first` whenever that is before the period.
Nothing tests whether the run still holds together without the period's events. It can only have broken if the member's true sightings in the period leave room for a gap of `keep`.

## A fix that failed

The tool told a shard when its files had fewer events than a span of the ledger, and the shard then flagged all its old first sightings. Counts miss a corrected member or key, a removal beside an addition,
and any span that has no count or crosses the period's edge. Testers showed [two of those](a-repair-rebuilds-a-run-across-a-removed-event.md). A repair of the oldest part of history also ended the flag, without finding the gap.

## Fix

A repair has to prove each run, and a member whose run it can't prove gets a doubt of its own (`internal/engine/brokenruns.go`).

1. The tool finds the period in which the shard may have events that the files lack: the spans whose checksums don't match, and those that an interrupted repair has dropped. The shard adds the period
   of its fills, which the ledger doesn't count. If all that is empty, no run can have broken.
2. Otherwise the tool also lists the long runs that cross the period, and sends each member's last unbroken run of true sightings.
3. The old run had a sighting within `keep` before the changed period, and one within `keep` after it. The run is proved if the true sightings, with the row's first and last, join those two wherever they lie.

The doubt ends only when a later repair proves the run or rebuilds it.

## What the model test found besides

- A member's only true sighting in the period could be earlier than its old first one. The removal wrote it into the row, so nothing tested whether an orphan led to it.
- A repair or an import could revive a run that had expired since the shard's first write. The run's older sightings were no orphans, so the first sighting was too late, and complete. It is flagged
  (`TestAFirstSightingOfARunThatHistoryRevivesIsIncomplete`).
- A repeated command of expired sightings flagged a shard if one of them was of a lingering row.
- In the first version of this fix, the doubt of a row that had gone outlasted the repair of all history.

## Tests

`TestNoRepairLeavesAWrongFirstSightingComplete` in `internal/tools/backfill` draws histories, and repairs of periods and of entities that remove, correct and add events, with imports, restores, kills and failovers. It passed 8,000 seeds, and CI runs 40. The earlier code failed 3 of the first 40 of a version without imports and restores.
`firstseen_test.go` has the single cases.

## Cost

- Any difference in a span counts, even a corrected amount, since the ledger has one checksum for all fields. So does a span that crosses the period's edge, and one that late events joined after a backup.
  Such a repair, also that after a restore, flags each member that was first seen over `keep` ago, has been seen since the period, and has too few sightings in it. Only a repair of the entity or of all history ends that.
- Such a repair sends a part for each long run that crosses its period, and each flagged member takes a note, which stays if the member expires.
- The advice to repair all history stays if the flagged members expire, or are repaired one by one.
