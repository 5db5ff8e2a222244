# After a restore, a repeated erasure lets events that were stamped ahead come back

State: fixed

The last section says how. The rest describes version 4 of the rules, and its tests.

Found by an independent tester.

## Steps

1. Start three nodes, with a counter `n` on `card`, and a sequence of cards on `device`. Take a backup.
2. For each of ten cards, save an event that is stamped 20 s ahead. Run `lately erase card KEY`, and keep the output. The cards have 0, and the devices' items have no card.
3. After 22 s, restore the backup onto new nodes. Run `lately erase card --repeat` on the output, `lately vouch`, and the printed repair with every acknowledged event.

## Expected and seen

The manual says that such an event stays erased. All 20 cards of two runs had 1, complete, and the erased key was readable again in the four devices' sequences that were looked at.
With events that are stamped at the present, all 10 had 0.

## Cause

`formatErasure` in `cmd/lately/erasures.go` prints the erasure's time, but not its reach. `eraseAsOf` in `internal/engine/eraseasof.go` sets the reach to that time, so the
repair takes the erased event for a later one, and `mayFollowErasure` doesn't flag it.

## Fix

The command prints the reach if it is later than the time, and `--repeat` gives it back to the shard.

Restoring only the reach was tried, and failed: the restored shard has never seen the erased event's ID, so it told the repair that the event was new, and the other entities got the key.
So a repeat keeps out every event of the key up to the reach, and flags that period. `TestARepeatedErasureKeepsOutTheEventsThatWereStampedAhead` shows it.

The cost is that a later event within the reach, which is at most a minute, stays out too. The entity is flagged for it, and [so are its longer keys](a-file-loses-an-event-just-after-an-erasure.md).

That first fix left three ways back, which are closed too.

- A stream or a retry brought the event to the other entities, whose blocklists ended at the erasure's time. A repeat gives them a second entry, up to the reach. Raising the first entry would have been simpler, but a longer key
  would then lose a later event with no flag. Tests: `TestARetryAfterARestoreCannotReviveAnEventThatWasStampedAhead` and `TestARepeatFlagsALongerKeyWhoseEventWithinTheReachItKeepsOut`.
- If the backup had the event, a repeat kept it in any bucket that began after the erasure's time. It removes events up to the reach, from longer keys too. Test: `TestARepeatErasesTheBackupsEventsThatWereStampedAhead`.
- `--as-of` took no reach, and the API gave none. The reply has `reach`, Go's `EraseWithTime` returns it, and the command has `--reach`. Test: `TestAnErasureThroughTheAPICanBeRepeatedWithItsReach`, on real processes.

## What version 4 left

Another entity's item of a later event within the reach lost the key, and nothing flagged it. A restored shard couldn't tell that event from an erased one, and didn't say so.
By the code, a later item with the very time of an erased one that was stamped ahead [lost the key too](an-erasures-search-takes-later-events.md), with no restore.

## Fixed in version 5

An erasure now has [one cutoff](../one-cutoff-for-an-erasure.md) and no reach, so a repeat makes the very same division as the erasure did. The property test repeats erasures after restores and recoveries, and compares every item.
The repeat of an older erasure with a reach still takes the key from the items within it, and now flags them: `TestARepeatWithAReachRevivesNothingAndFlagsWhatItKeepsOut`.
