# A restore loses a first sighting, and the answer is complete

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Start three nodes. `card` has `seen: {keep: 1h}`, and a set of shops with `first_seen: true`, `keep: 1h` and `bucket: 1s`.
2. Import four sightings of c1 at shop A, 50 minutes apart. The last is 59 min 48 s old.
3. Take a backup, and then save a live event of c1 at A. Both first sightings are 3.5 hours old, and complete.
4. After 15 s, kill the nodes, and restore onto new ones.
5. Run `lately vouch`, wait for the printed time, and run the printed repair with all the events of its period. It exits with 0.
6. Ask when the card, and the member A, were first seen.

## Expected and seen

The answers should be those of step 3, or incomplete: `docs/guarantees.md` says that a first sighting is incomplete if an earlier one may be missing.
Both are the time of the live event, and complete (2 of 2 runs). If the last imported sighting is 30 minutes old, both are right (1 of 1).

It hits any entity whose last sighting in the backup expires between the backup and the repair, and that was seen again in the gap before that. With `keep: 90d`, an account of
several years then looks new. By the code, `lately recover` has the same fault, which was not tried.

## Cause

`endRestore` in `internal/engine/control.go` advances the shard to the present, which expires the backup's sighting before the repair can bring the one that would have kept it.
`recoverLosses` in `loss.go` then clears the gap, and leaves no `GapFirstSeen` for the `keep` before it. So `firstSeenGap` in `firstseen.go` finds nothing.

## Fix

Expired rows [linger](late-event-loses-first-sighting.md) for as long as late sightings are expected. That is from the start of a restore's or a recovery's gap until its repair, and from a lagging stream's clock, for up to a day. The first sighting is then exact.

Any older sighting, whether it comes by an import, a repair or a stream, may have continued one that is gone. If the shard's ledger has events in that time, the set notes the sighting's time, and a first sighting at that time is incomplete.
A repair notes each first sighting that it removes, so that putting it back raises no doubt. A repair that has the whole `keep` before a doubted time ends the doubt.

The lead was to flag the `keep` before the gap. That would have flagged every account that was new in the last 90 days, for good.

**Tests.** `TestARestoreAndItsRepairKeepAFirstSighting`, `TestAFirstSightingThatARepairAddsTooLateIsIncomplete` and `TestFirstSightingsAgainstAListOfEvents` in `internal/engine`.

**Cost.** In a cluster that is older than `keep`, a member that an import or a repair brings in as new has an incomplete first sighting. A set lists 64 such periods for each shard, and then joins the nearest, which flags the first sightings between them too.
