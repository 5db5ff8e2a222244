# A late event doesn't continue a sighting that history brought just after its expiry

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes. `card` has `seen: {keep: 30d}`, and a set of `shop` with `first_seen: true`, `keep: 30d` and `bucket: 1m`.
2. Import ten events of one card at one shop, 20 days apart. The last is 30 days and 70 s old.
3. Save a live event of that card and shop, stamped 2 minutes ago. It is within `keep` of the last one.
4. Ask when the card, and the shop, were first seen.

## Expected and seen

`docs/import.md` says that one import of the whole history gives the same first sightings as live events, so both should be seven months old, or else incomplete.
Both are the time of the live event, and complete (2 of 2 runs).

Control: if the last imported event expires 5 s after the import, and the late event comes 66 s after the import, both are right.
But a repair of all history with the very same file, just before the late event, makes them wrong and complete again (1 of 1).

It takes a member whose last sighting expired in the 5 minutes before an import or a repair, and a late event in those minutes. Release 18b4357 has it too.
[The fix for late events](late-event-loses-first-sighting.md) doesn't reach it.

## Cause

`backdate` (`internal/engine/firstseen.go`) makes an orphan of every sighting before the horizon that extends no live row, although rows of that age now linger. `removeLingering`
(`lingering.go`) removes such a row, and the repair's own event doesn't put it back. The path of live events never looks at `orphans`, so nothing is flagged.

## Fix

An expired sighting extends a lingering row, or makes one if it is recent enough. A repair [rewrites such a row](a-repair-of-a-lingering-row-flags-other-members.md).

**Test.** `TestALateEventContinuesASightingThatWasImportedAfterItsExpiry` in `internal/engine`.
