# Finishing or repeating an erasure misjudges the events within its reach

State: fixed

Found by an independent tester. In both cases each card had an event that was stamped 20 s ahead.

**How it showed.**

1. `lately erase` was killed after it had dropped 30 cards, and run again after each had a new event. All 30 longer keys kept the erased event, and all 30 later items lost their card. Both were complete.
2. After a recovery in which the cards' own shards had kept the erasures, `--repeat` left 10 of 100 cards in sequences, and 15 in longer keys.

**Cause.** Only the first run knew which items were stamped ahead. A rerun cleared items up to the reach if the erasure was unfinished, and only up to its time otherwise.
It gave longer keys the reach only if the card's shard had lost the erasure.

**Fix.**

- An erasure takes the key from the items that are stamped ahead before it drops the entity, and the entity's shard notes that. A rerun then spares every later item.
- Each shard tells in which period a restore or a recovery may have undone its work. If the erasure lies in it, that shard's items lose the key up to the reach.
- In both cases a longer key loses its events up to the reach, and is flagged, unless it has had the erasure or its shard saw that all of its events came later.
  A new erasure had the same flaw for a longer key that got an event during the search, and does the same.

The first version did this for every erasure with a reach. But other entities' fast clocks can give a key a reach, and a second tester saw 16 of 30 longer keys lose a later event for it, flagged.
So the key must be known to have had an event that was stamped ahead: `TestOtherEntitiesFastClocksTakeNoLaterEventFromALongerKeyInARerun`, which failed with that version.
An event that found its shard's list full isn't known, and [stays](an-erased-key-comes-back.md).

**Cost.** Such a longer key is flagged even if it had no event that was stamped ahead. It stays so until `erase --now`, or until its windows have moved on. A run that fails just before the drop
has already taken the key from the items that are stamped ahead. On a shard that lost the erasure, a later item within the reach loses the key with no flag, as in any repeat.
Finishing an erasure of an earlier release works as before, since nothing says what that one has done.

**Tests.** In `internal/tools/backfill/erasereach_test.go`: `TestFinishingAnErasureTakesEventsThatWereStampedAheadAndKeepsLaterOnes`, `TestARepeatTakesEventsThatWereStampedAheadFromTheShardsThatLostTheErasure`
and `TestALongerKeyThatGetsAnEventDuringTheSearchLosesOneThatWasStampedAhead`, which failed before, and `TestARepeatKeepsTheLaterEventsOfAnErasureThatTheBackupHas`.

**Since version 5,** an erasure has [no reach](../one-cutoff-for-an-erasure.md). `TestARerunFinishesAnErasureAndKeepsLaterEvents` and `TestTheEventsThatComeDuringTheSearchCountExactly` stand for these tests,
and `TestAnErasureThatRulesV4BeganIsFinished` does for older erasures.
