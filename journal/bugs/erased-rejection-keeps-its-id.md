# An event rejected as erased later gets duplicate

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes, with a counter `n` on `card`. Save an event of the card.
2. Stamp a new event `e` with the present time, and don't send it yet.
3. Erase the card with `POST /v1/erase`.
4. Send `e`. It is `rejected` with the code `erased`: its time "is from before an entity of this event was erased".
5. A second later, send `e` with the same ID and the present time, as a sender does that stamps each try.
6. Ask for `n` over an hour.

## Expected

`saved` and a count of 1, or `rejected` again. `duplicate` is an acknowledgement: it says that the event is durable and counts in every later answer.

## Seen

Step 5 gets HTTP 200 `duplicate`, and `n` is 0 and complete. The event has never counted. It showed for 10 of 10 cards in two runs.

Control: without step 4, the event is `saved` and `n` is 1 (5 of 5).

## Cause

`internal/engine/admit.go`, `batchState.apply` adds the ID with `addID` before it asks `erasedOrExempt`, and the ID stays although the outcome is `Erased`. The second try has a time after `erasedUpTo`, so only the remembered ID decides. Forgetting the ID would let a restamped retry of an erased event back in, so the shard should rather remember that this ID was refused.

## Fix

From rules 4, the shard notes the ID's place in its ID log when it rejects a new update as erased, and `recognise` answers `erased` for that place. The note holds only hashes, and stays for good.
Test: `TestAnEventThatWasRejectedAsErasedIsNoDuplicateLater`. Once a shard has had an erasure, a duplicate costs one more lookup.
