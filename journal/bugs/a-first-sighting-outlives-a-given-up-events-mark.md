# A first sighting is late and complete once the mark of a given-up event has expired

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes and a gateway, 150 s before a full hour. `card` has `seen: {keep: 1m}` and a set of `shop` with `first_seen: true` and `keep: 1m`.
2. Cut the gateway off from the nodes. Send it a check that saves after for each of five new cards. After 33 s it has logged that it gave the five events up. End the cut.
3. Save an event of each card, with the same shop, every 15 s. After each, ask for `"seen": "first"` of the card and of the shop.

## Expected

The first sightings stay incomplete, since the real first event is missing. They do after a restore or an accepted loss.

## Seen

They are 40 s late and incomplete until the full hour. From then on all ten are 40 s late and complete (2 of 2 runs). With `keep: 30d` the same comes 30 days after the outage, and the sighting is late by the time to the card's next event.

Control: if no full hour passes during the run, all stay incomplete.

Release 18b4357 has it too.

## Cause

`expireMissing` (`internal/engine/missing.go`) drops, at each full hour, the marks that no window reaches. But `firstSeenGap` (`internal/engine/firstseen.go`) looks at the `keep` before a first sighting, which can be of any age. Losses never expire for that reason.

## Fix

From rules 4, in a schema that keeps first sightings, a mark that expires leaves a note of its time for its entity. A first sighting within `keep` after that time is incomplete until a repair covers it.
Marks that had overflowed into the filter leave such a doubt for the whole shard. A sibling: a mark that arrived after its event had expired was passed over, and is now taken.

Never expiring the marks was considered. It would keep every write off the short path for good, and let old incidents fill the filter.

**Test.** `TestAFirstSightingStaysIncompleteAfterAGivenUpEventHasExpired` in `internal/engine`, which failed before. The steps above need a full hour to pass, and were not run again.

**Cost.** One small note for each entity whose given-up event was never saved or repaired, for good.
