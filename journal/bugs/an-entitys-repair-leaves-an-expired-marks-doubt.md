# A repair of one entity doesn't end the doubt of an expired given-up event

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes and a gateway. `card` has `seen: {keep: 1h}`, and no object keeps more. To save time, all can share one shifted clock, which is moved on at restarts.
2. Cut the gateway off, and send it a check that saves after, for a new card. After 33 s it has given the event up. End the cut.
3. Save an event of the card every 30 minutes, for two hours. Its first sighting is late and incomplete, as it should be.
4. Run `lately repair --entity card --key KEY` with all the card's events, also the one that was given up.

## Expected and seen

`docs/guarantees.md` says that answers are incomplete until the event is saved or a repair covers its time.

The repair exits with 0 and advises nothing, and the first sighting is now right. But it is still incomplete: "some of the entity's events are not saved" (2 of 2 runs).
A repair of all entities makes it complete. No command names the period, since the mark is gone.

Control: with a counter of `keep: 1d` the mark hasn't expired, and the entity's repair makes the answer complete.
In release 18b4357 it is complete too, so [the fix for expired marks](a-first-sighting-outlives-a-given-up-events-mark.md) caused this.

## Cause

`dropDoubts` (`internal/engine/doubt.go`) drops the notes of the entity's objects, and not its `missedNote` (`missing.go`).

## Fix

`dropDoubts` treats that note like the entity's others, so a repair of the entity that covers its time ends it, and so does an erasure.

**Test.** `TestAnEntitysRepairEndsTheDoubtOfAnExpiredMark` in `internal/engine`, which failed before.

**Cost.** None.
