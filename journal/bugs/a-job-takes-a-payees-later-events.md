# A repair or a fill takes a payee's later events for erased ones

State: fixed

The last section says how. The rest describes version 4 of the rules, and its tests.

Found by an independent tester.

**How it showed.** A check gave `payee` as a card's key. The card had an event that was stamped 5 s ahead, and was erased. Then 30 events with it as their payee were saved.
Once their IDs were forgotten, a fill or a repair from a true export took the payee from all 30 items. A repair also took the 30 longer keys from 1 to 0, and 5 of those were complete.

**Cause.**

1. The job asked the card's shard about events that it never gets. Within the erasure's reach, that shard rejects whatever it has no note of.
2. To keep the key out of an item, the job blocked the event on the sequence's shard. A longer key on that shard then took the event for one that is known to be erased, and got no doubt.
   That also hit events which name the card itself, and first come by an import.

**Fix.**

1. For such events the job searches the other entities first (`PresumedExtents`). A finished erasure leaves no erased item with the key, so an item that has it shows that the events of its time came later.
   A longer key that exists is sent the event, since it has its own record of the erasure. Any other such event stays out, and its longer keys and the objects that have its items are flagged.
   Taking all of them for later ones would have been simpler, but would have given the key back to items that were stamped ahead.
2. The job's entries on the blocklists apply only to items.

A second tester found two mistakes in the first version, and each has a test that failed with it.

- A longer key whose type was added after the erasure has no record of it, and counted an erased event. Only types of the first schema are now trusted, and the others are flagged as before.
  Test: `TestAFillBringsNoErasedPayeeIntoALongerKeyThatIsNewerThanTheErasure`.
- Later items with the very time of an erased one lost the key, unflagged. A job now leaves them alone, unless it writes them again. Then they lose the key, and are flagged.
  Test: `TestAJobKeepsOrFlagsLaterItemsWithTheTimeOfAnErasedPayee`.

That tester then found two more regressions, for later events with the very time of an erased payee's event that was stamped ahead, as with times in whole seconds. Both are fixed, and their tests are in `erasesametime_test.go`.

- A job left the card's own later events out of its longer keys, flagged, and took the card from their items, since an extent was by key and not by field.
  The times of payee events now apply only to references that are not the type's own key (`Extent.In`).
  Tests: `TestAFillKeepsACardsOwnEventAtTheTimeOfAnErasedPayment` and `TestARepairKeepsACardInTheItemOfItsOwnEventAtTheTimeOfAnErasedPayment`.
- An item that lost the key on a presumption was complete if the question reached no further back, as with `last: 1`. A question for items trusts those of a doubt's last millisecond, so this doubt now ends a millisecond later.
  For an item of a minute's last millisecond, the repair that ends the flag must therefore cover the next minute too.
  Tests: `TestTheLastItemIsFlaggedIfARepairTakesItsPayee` and `TestErasingAgainEndsTheFlagOfALastItemThatLostItsPayee`.

Leads from that tester showed two states in which the fix didn't apply. Both are fixed.

- **The erasure was unfinished,** because it was interrupted or an earlier release made it. A job took every payee event within the reach for erased. Later items lost the payee with no flag,
  and the card's own events of those times were left out of its longer keys, flagged. Such a job now searches too. It trusts no longer key, and trusts items only if the erasure is known to have redacted those that were stamped ahead.
  The three tests in `eraseunfinished_test.go` failed before. Two of them kill the erasure after each of its commands.
- **A restore's or a recovery's gap held the erasure's time,** as when the backup came within five minutes of it. That shard's items prove nothing, so the job's last search took the payee from later items, and left no doubt.
  Once streams had closed the gap, they were complete. That search now leaves an item alone if its time is only presumed and the job found it with the key.
  `TestAFillInARestoresGapKeepsALaterItemsPayee` failed before, and `TestAFillTakesAnErasedPayeeFromAnItemThatARecoveryBroughtBack` checks the other direction.

In both states, an item that proves nothing still loses the payee if a job writes it again, as a repair does, and is then flagged: `TestARepairOfARestoresGapKeepsALaterItemsPayeeOrFlagsIt`.
If it is an erased item that the job doesn't write, and the key's shard lacks its time, it keeps the key until the erasure is finished or repeated.

**Cost.** One more search of every shard, in a job whose files have such an event. A later event that no item shows, as when it first comes by a job, flags the sequence or the list that gets it.
That lasts until newer items replace it, or until `erase --now` and a repair.

**What version 4 left,** and [version 5 ended](#fixed-in-version-5). A list was flagged even if that member came again later, so that it lacked nothing. The second tester found this regression. The shard may not have the later event yet when it must decide,
and not flagging lists would hide the cases in which one does lose the key. No fix was tried: the job would have to tell the shard which items a later one replaces, and a blocklist entry is for all objects of an event.

A sequence that lacks only an erased payee was flagged too, if a later item had the key at that item's very time, even in the card's own field. With one cutoff, no later item has the time of an erased one.
Leaving the card's own field out of `findLaterEvents` was tried. It ended that flag, but a later payment of the same time that first came by the job then lost its payee with no flag, so it was undone.
`TestAnItemIsFlaggedIfItLosesItsPayeeAtTheTimeOfAnErasedPaymentAndOfTheCardsOwnEvent` shows that, and that `erase --now` and a repair end both flags.

**Tests.** In `internal/tools/backfill/erasereach_test.go`: `TestAJobKeepsLaterEventsThatNameAnErasedKeyAsTheirPayee`, `TestARepairKeepsAPayeesLaterEventsWhoseItemsWerePushedOut`,
`TestALongerKeyIsFlaggedThoughItsShardHasTheItemOfTheEventThatIsKeptOut`, `TestAnItemIsFlaggedIfItLosesAPayeeThatMayBeOfALaterEvent` and
`TestARerunOfAKilledRepairKeepsOnlyAPayeesLaterEvents`. All failed before.

## Fixed in version 5

With [one cutoff](../one-cutoff-for-an-erasure.md), a job compares an event's time with one number, in every field. It presumes nothing, and searches no more to find out. `TestAJobDividesEventsExactlyAtTheCutoff` and
`TestAListThatLacksNoPayeeIsComplete` want complete answers, and the property test has payees. Within the reach of an [older erasure](../one-cutoff-for-an-erasure.md#older-erasures), a job keeps such events out, and flags what lacks them.
Tests: `TestAJobWithinAnOldReachRevivesNoPayeeAndFlagsWhatItKeepsOut` and `TestAJobKeepsOrFlagsALaterItemsPayeeAfterAnErasureUnderRulesV3`.
