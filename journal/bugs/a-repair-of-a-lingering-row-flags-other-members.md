# A repair that removes a lingering row flags other first sightings, and doesn't say so

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes. `card` has a set of `shop` with `first_seen: true`, `keep: 1h` and `bucket: 1s`.
2. Import four events of one card: shop A 100 minutes and 59 min 56 s ago, and shop B 80 and 30 minutes ago. Wait 8 s, so that A expires. B's first sighting is complete.
3. Repair the period from 70 to 20 minutes ago, with the very same events.
4. Ask when B was first seen.

## Expected and seen

`docs/repair.md` says that a repair leaves answers exact and complete, or exits with 1 and prints what to do.

It exits with 0 and advises nothing, and `lately status` shows nothing. But B's first sighting is now incomplete: "a repair could not make all of the window exact" (2 of 2 runs).
By the code it stays so for as long as B is in the set. In a random history of 600 cards with `keep: 1h`, one such repair flagged about 30 of 1,172 members (2 of 2).

Control: if A has not expired, B stays complete. It does with release 18b4357 too, so [the fix for late events](late-event-loses-first-sighting.md) caused this.

It takes a repair whose period reaches back to the end of `keep`. The rows that are hit expired in the last 10 minutes, or in up to a day after a restore or beside a lagging stream.

## Cause

`removeLingering` (`internal/engine/lingering.go`) drops the row, and gives the entity's whole set a doubt for the row's whole run, though the files have the true sighting.
It doesn't count that in `inexact`, as `doubtDisplaced` does, so the command knows nothing of it.

## Fix

A repair rewrites a lingering row as it does a live one, and so reports any doubt that it leaves.
The tool names only a member's last true sighting, so the row of an earlier run stays as it is unless the period covers all of it. That matters only to a late event in the minutes for which it still lingers.

**Test.** `TestARepairWithTheSameEventsKeepsALingeringRun` in `internal/engine`.
