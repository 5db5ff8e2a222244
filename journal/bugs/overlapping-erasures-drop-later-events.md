# Overlapping erasures of one key drop later events from other entities

State: fixed

Found by an independent tester.

**Steps.** Start three nodes with the types `card`, `pair` (key `[card_id, shop]`) and `device`, which has a sequence of `card_id`. Send two `POST /v1/erase` for one card at once.
Both reply with the same `as_of`. Then save seven events that are stamped 1 to 100 ms after it.

**Expected.** The card and the pair have 7, and 7 items name the card.

**Seen,** for 12 of 60 cards in each of 2 runs. The card has 7, but the pair has as few as 1, complete, and the items lack the key. With one call after the other, none of 60 is wrong.

**Cause.** The second call read the entity's count of erasures before the first dropped it, and blocked the key up to its own, later moment. Its drop was then taken for a late copy, and it adopted the first call's time.
A blocklist keeps the later of two times, so the other entities rejected events that the card counted.

**Fix.** If a new erasure's time turns out earlier than the one up to which it has blocked the key, `drop` in `internal/erasure/erase.go` erases once more, and the call returns that later time.

**Cost.** Two overlapping calls may return different times. The later one holds.

**Test.** `TestOverlappingErasuresKeepTheEventsAfterTheirTimes` in `internal/tools/backfill`, which failed before.
