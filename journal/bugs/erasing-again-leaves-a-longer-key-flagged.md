# Erasing with --now leaves a longer key flagged after a repeat

State: fixed

The last section says how. The rest describes version 4 of the rules, and its tests.

Found by an independent tester.

**Steps.** With the types `card` and `pair` (key `[card, device]`), run `lately erase card c --as-of T --reach T+30s`, where T is 100 seconds ago.
Save an event of c at T+5s, which is rejected, and flags the card and the pair. Then run `lately erase card c --now`.

**Expected.** Both are complete. The manual says that they are incomplete "until you erase it with `--now`, and so are its longer keys'".

**Seen.** The card is complete, and the pair stays incomplete. The same happens after a restore, a repeat and the gap's repair.

**Cause.** The pair has only a doubt and no record, so the erasure's search (`internal/erasure/mentions.go`) doesn't find it.

A doubt's note has only the hash of its key, so no search can tell which notes belong to a key's longer keys.

**Fix.** After its search, a second erasure of a key puts one more entry on the blocklists, with its time. A question has the longer key itself, and ignores a doubt that ends by then.
The entry that blocks the key couldn't serve: it is there before the search, when a longer key may still have a short count.

**What version 4 left,** and [version 5 ended](#fixed-in-version-5). The flag was back once 65,536 later erasures had pushed that entry out, and stayed if the blocklist had no room for it. No value was wrong, and a repair of that minute cleared the flag for good.
We thought that a lasting note would take memory on every shard for each such erasure.

**Cost.** A second erasure of a key that longer keys can hold takes one more place on each blocklist.

**Tests.** In `internal/tools/backfill`, `TestErasingAgainCompletesALongerKeyThatARepeatHadFlagged` failed before.
`TestAnInterruptedSecondErasureLeavesALongerKeyFlaggedOrErased` guards the order.

## Fixed in version 5

With [one cutoff](../one-cutoff-for-an-erasure.md), a rejected event gives no doubt. A repeat that divides a bucket still does, and may leave a longer key with a doubt and no record. Only that shard then keeps a note for the erased key, and each later erasure's
search writes its cutoff there. So the note lasts, and costs nothing on other shards or for other keys. `TestErasingAgainCompletesALongerKeyThatARepeatHadFlagged` kills the second erasure after each command, and then fills the blocklists.
