# Erasing with --now leaves a longer key flagged after a repeat

State: open

Found by an independent tester.

**Steps.** With the types `card` and `pair` (key `[card, device]`), run `lately erase card c --as-of T --reach T+30s`, where T is 100 seconds ago.
Save an event of c at T+5s, which is rejected, and flags the card and the pair. Then run `lately erase card c --now`.

**Expected.** Both are complete. The manual says that they are incomplete "until you erase it with `--now`, and so are its longer keys'".

**Seen.** The card is complete, and the pair stays incomplete. The same happens after a restore, a repeat and the gap's repair.

**Likely cause.** The pair has only a doubt and no record, so the erasure's search (`internal/erasure/mentions.go`) doesn't find it.

**Why it is open.** A doubt's note has only the hash of its key, so no search can tell which notes belong to a key's longer keys. A repair of that minute after the second erasure clears the flag. No value is wrong.

**Test.** `TestErasingAgainCompletesALongerKeyThatARepeatHadFlagged` in `internal/tools/history`, which also shows that the repair works.
