# An erased key comes back into other entities

State: fixed

The last section says how. The rest describes version 4 of the rules, and its tests.

Found by independent testers and a code review. An earlier event of an erased key is rejected for its own entity, and yet puts the key into a sequence, a list or a longer key.
The other entities' shards know of the erasure only by their blocklists.

**Fixed.**

- The schema gained such an object after the erasure, and the key had never been blocked. Every erasure now blocks its key. To pay for that, one hash serves for both keys and items.
  Test: `TestAnErasedKeyStaysOutOfObjectsThatAreAddedLater`.
- An import or a repair wrote keys that had left the blocklists, and blanked them only at its end, so an interrupted one left them readable. It now blocks them again before it sends
  anything, and the blocklist drops other settled entries for them. Test: `TestAKilledImportLeavesNoErasedKey`.
- `POST /v1/import` and Go's `Import` brought an earlier event after 65,536 later erasures, or for a key that a release without blocklists erased. They now ask each named key's own shard first, and block
  the erased ones again. If the blocklists have no room, the chunk is `unknown` with `overloaded`. Tests: `TestAnImportThroughTheAPIRevivesNoKeyThatIsOffTheBlocklists` on a real node, which failed before,
  and `TestAnImportedChunkCannotBringBackAKeyThatLeftTheBlocklists`. That costs a chunk one more round trip to its shards, and all of it waits while one of them is down.
- An event that was stamped ahead reached only the erased entity, and was retried after the erasure. The other shards took it for a new event. Blocking up to the erasure's reach would drop new events, and so would blocking
  exact times, if rarely. So a shard lists the IDs of its events that are stamped ahead, and an erasure blocks its key for each of the entity's.
  Test: `TestARetryOfEventsThatWereStampedAheadLosesTheKeyAndALaterEventKeepsIt`.
- A job was interrupted while the blocklists had no room for its erased keys, as with more than 65,536 of them. It blocks each chunk's keys on that chunk's shard, and waits for room.
  Test: `TestAKilledImportLeavesNoErasedKeyThoughTheBlocklistsAreFull`. Having the job blank the items itself was dropped, since a list's blanked item has no encoding in an update.
- Such a retry landed during the erasure, before its ID was blocked. The erasure now blocks the entity's listed IDs before anything else.
  Test: `TestARetryDuringAnErasureCannotBringBackAnEventThatWasStampedAhead`, which failed before. A first version renewed those entries together with the keys', and so waited for ever if they
  didn't all fit: `TestAnErasureThatFillsTheBlocklistsEndsThoughAnEventIsStampedAhead`.
- A repair or a fill had an event that was stamped ahead, and named the key only as a payee. The key's shard never got it, and took it for a later one. The erasure now gives that shard the times of such items,
  up to 1,024 for a key, and a job asks for them. If a job writes a later event of the very same time, that loses the key too, and is flagged. Test: `TestARepairCannotBringBackAPayeeThatWasStampedAhead`, which failed before.
- An import, a fill or a repair brought a key that was off the blocklists into the key field of a type that had been dropped, as an independent tester found. Jobs asked only about the present schema's types,
  and a shard answered no probe for another. Jobs and `POST /v1/import` now also ask about each dropped type whose key's fields remain, and the shard answers from the erasure's note. No log entry applies differently.
  Tests: `TestARepairBringsNoErasedKeyIntoTheFieldOfADroppedType`, `TestADroppedTypesErasureKeepsOutOnlyItsKeysEarlierEvents` and `TestAFillOfARenamedTypeRevivesNoErasedKey`, which all fail without the fix.
  That costs a job a probe for each such type and each row from before its shard's last erasure, and a chunk of the API the round trip that it had before the drop.

**What version 4 left,** and [version 5 ended](#fixed-in-version-5). Running `lately erase` on the key again removed it in the first case. The next two needed `--now`.

- A new stream brings an earlier event of a key that is off the blocklists. Two designs were weighed, and neither was built. The consumer could ask and block as an import does, but the right to block would let a stream's token
  drop other senders' events. A shard could refuse a stream's events from before the last entry that it dropped, but every new stream's backlog would then need a repair, and an earlier release's erasures would still be missed.
  Test: `TestANewStreamCannotBringBackAKeyThatLeftTheBlocklists`.
- The retried event isn't on its shard's list, since 1,024 others were stamped ahead when it came, or the shard had the earlier rules.
  Test: `TestTheRetryOfAnEventBehindManyThatWereStampedAheadCannotBringAKeyBack`.
  Such an event also stays in a longer key if the erasure is interrupted, and by the code on a shard that lost the erasure while the key's own kept it.
  [Clearing the whole reach](a-rerun-of-an-erasure-misjudges-its-reach.md) was worse. Test: `TestARerunFinishesAnErasureAndKeepsLaterEvents`.
- An event that is stamped ahead first comes between the erasure's start and the entity's drop. The entity loses it, and the others take it for a later one, since items and buckets have no IDs.
  Clearing them up to the erasure's reach would take the key from real later events, with no flag. Test: `TestAnEventThatIsStampedAheadAndComesDuringAnErasureGoesEverywhereOrNowhere`.
- An import or a repair brings a key that is off the blocklists into a field that only a removed check gave as its `key`. Jobs ask about the present schema's fields, and an erasure's note doesn't say where it searched.
  `--as-of` with `--in` removes it again. Test: the end of `TestARepairBringsNoErasedKeyIntoTheFieldOfARemovedCheck`.
  Asking about the removed checks' fields too was tried, and undone. It kept that key out. But an erasure that came after the check's removal never searched the field, and a repair then took the events of
  another person with the same value: a longer key went from 1 to 0, complete. A refusal can't tell the two apart either, and in the second case only erasing that person would end it.
- The same holds for the key field of a dropped type, if an earlier release erased the key or dropped the type. Adding the type again and erasing the key removes it.
  Answering probes from an earlier release's erasures too was tried, and undone. Such an erasure may be [inherited](a-type-with-a-new-key-inherits-erasures.md), so a fill left another person at 0, complete,
  and `TestAFillRefusesTheErasuresOfATypeDroppedBeforeVersion4` failed. An earlier release's drop recorded no key fields to ask about.
  Test: `TestARepairBringsNoKeyThatAnEarlierReleaseErasedIntoTheFieldOfADroppedType`.
  By the code, so does a job bring back a dropped type's key from an event that was stamped ahead, once it is off the blocklists, since the probe covers only the events up to the erasure's time.
- An event that was stamped ahead named the key only in another field, such as a payee. The erasure's printed reach doesn't cover it, so a repeat misses it if the key's own shard has lost the erasure.
  Printing a longer reach was weighed, but a repeat of the whole log would then flag keys whose erasures were never undone. Test: `TestARepeatErasesAPayeeThatWasStampedAhead`.
  By the code, a chunk of `POST /v1/import` brings such an event's key back too, and so does a job if no item had the event at the erasure. `--now` removes the key again.
- An event was stamped ahead, and saved before the key's type was added. The key was erased before that event's time. The key's shard never got the event, so the erasure has no reach, and `redactItemsAhead` gives it only the times of items in other fields.
  A fill then takes the event for a later one. An independent tester found this. Test: `TestAFillRevivesNoKeyOfAnEventThatWasStampedAheadBeforeItsTypeWasAdded`. Two fixes were tried, and undone.
  Extending the erasure's reach to such items changed nothing, since the shard takes an event that it never saw for a new one. Recording their times, and rejecting every event of the key at a recorded time, kept the key out.
  But jobs then took the key's own later events of those times from its items and longer keys, and four tests failed.

**Cost.** An erasure writes to every shard, whatever the schema. An import that has rows of erased keys reads each one's time, and logs one more command for each chunk that names one. It may wait ten minutes for room, which it says, and then stops.
A shard's list takes 24 KiB at most, and each erased event that was stamped ahead takes a place on the blocklists.

## Fixed in version 5

An erasure now has [one cutoff](../one-cutoff-for-an-erasure.md), past every saved event, so no event is both erased and later than the erasure. That ends the five cases of events that were stamped ahead. Of the others:

- A shard keeps the latest cutoff that its blocklist has evicted, and rejects a stream's earlier events. The consumer refuses such a start beforehand. Only the part of a backlog that precedes an evicted erasure is affected, and an import loads it.
- An erasure's note lists the places that it searched, so a job keeps the key out of a removed check's field for just those erasures. `TestARemovedChecksFieldKeepsAKeyThatWasErasedAfterwards` covers the case that undid the first try.
- A shard notes, when a type is dropped, which of its older erasures may be inherited. It answers probes for all the others.

The tests of the cases that version 4 left now demand the right result.
What was evicted, searched or dropped before rules 5 has no record, which is [a limit](../one-cutoff-for-an-erasure.md#older-erasures).
