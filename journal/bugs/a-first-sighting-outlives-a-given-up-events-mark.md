# A first sighting is late and complete once the mark of a given-up event has expired

State: open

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
