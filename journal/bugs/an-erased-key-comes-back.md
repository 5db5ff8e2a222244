# An erased key comes back into other entities

State: partly fixed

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

**Open.** Running `lately erase` on the key again removes it in the first and last case. The second needs `--now`.

- A new stream brings an earlier event of such a key. Its consumer would have to ask in the same way, and lacks the right to inspect and to block. Not tried.
- An event that was stamped ahead reaches only the erased entity, and is retried after the erasure. The other shards can't tell it from a new event. Blocking up to the erasure's reach would
  drop those new events, so that was not done. Blocking only the exact times was considered too, but a shard knows at most the newest of them. Test: `TestTheRetryOfAnEventThatWasStampedAheadCannotBringAKeyBack`.
- A job is interrupted while the blocklists have no room for its erased keys, as with more than 65,536 of them.

**Cost.** An erasure writes to every shard, whatever the schema. An import that has rows of erased keys reads each one's time.
