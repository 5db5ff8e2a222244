# An erased key comes back into other entities

State: partly fixed

Found by independent testers and a code review. An earlier event of an erased key is rejected for its own entity, and yet puts the key into a sequence, a list or a longer key.
The other entities' shards know of the erasure only by their blocklists.

**Fixed.**

- The schema gained such an object after the erasure, and the key had never been blocked. Every erasure now blocks its key. To pay for that, one hash serves for both keys and items.
  Test: `TestAnErasedKeyStaysOutOfObjectsThatAreAddedLater`.
- An import or a repair wrote keys that had left the blocklists, and blanked them only at its end, so an interrupted one left them readable. It now blocks them again before it sends
  anything, and the blocklist drops other settled entries for them. Test: `TestAKilledImportLeavesNoErasedKey`.

**Open.** Running `lately erase` on the key again removes it in the first and last case. The second needs `--now`.

- `POST /v1/import` or a new stream brings an earlier event after 65,536 later erasures, or for a key that a release without blocklists erased. They would have to ask the erased entity's own shard, as file
  jobs do, and a consumer lacks the right to. Not tried. Test: `TestAnImportedChunkCannotBringBackAKeyThatLeftTheBlocklists`.
- An event that was stamped ahead reaches only the erased entity, and is retried after the erasure. The other shards can't tell it from a new event. Blocking up to the erasure's reach would
  drop those new events, so that was not done. Test: `TestTheRetryOfAnEventThatWasStampedAheadCannotBringAKeyBack`.
- A job is interrupted while the blocklists have no room for its erased keys, as with more than 65,536 of them.

**Cost.** An erasure writes to every shard, whatever the schema. An import that has rows of erased keys reads each one's time.
