# A first sighting rests on an event that a repair has removed

State: partly fixed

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

## Fix

A repair that finds fewer events in its files than in a span of a shard's ledger tells the shard so before it removes anything. First sightings from before both the period and the last `keep` are then incomplete on that shard,
and the command advises a repair of all history. A repair of named entities does the same for those, if one of their objects shrinks.

**What remains.** The tool goes by counts, so it misses a corrected member or key, a removal beside an addition, and one in a span that crosses the period's edge, has no count, or was dropped by an interrupted run.
Flagging after every repair that differs at all would cover those, and would flag all old accounts after each corrected amount. The exact cure is to keep more than two sightings.
A repair of only the oldest part of the advised period also ends the flag, and doesn't find the gap.

**Tests.** `TestAFirstSightingThatMayRestOnARemovedEventIsIncomplete` in `internal/tools/history`. `TestKnownAFirstSightingThatRestsOnACorrectedMemberIsIncomplete` there shows what remains.

**Cost.** In a cluster that is older than `keep`, removing one event flags all the old first sightings of its shard until all history is repaired.
