# After a field is declared, the retry of a saved event is `rejected`, though it counts

State: fixed

Found by an independent tester, at 18b4357. It had been suspected from the code, as a sibling of the same fault after a new `require`.

## The promise

`docs/http-api.md`: a `rejected` event is not saved, unless it has `saved_for` or `may_count`.

## Steps

1. Save `{"id": "e1", "time": NOW, "card": "c1", "score": "n/a"}` under a schema that doesn't declare `score`.
2. Apply the schema with `score: int` added, and wait 2 s.
3. Send the same event again, as after a lost reply, and ask for the card's count.

## Expected and seen

Expected: `duplicate`, or a rejection with `may_count`.

Seen: `rejected` as `invalid`, with neither member. The count is 1. It showed in 3 of 3 runs.

Control: without the change, the retry is a `duplicate`.

## Cause

`Write.encodeEvents` (`internal/client/encode.go`) rejects an event that the newest schema finds invalid, and asks no shard whether it has that ID.

**Fix.** The client looks the ID up before it rejects the event, and sets `may_count`: see [the same fault after `require`](a-rejected-event-counts.md).

**Test.** `TestARetryIsNotRejectedByANewField` in `internal/proof/e2e`.

**Cost.** A write for each such event.
