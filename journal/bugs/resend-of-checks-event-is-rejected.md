# The resend of a check's event is rejected, and counts

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes. The fields are `card` and `agent`, both strings, and `card` has a counter `n`.
2. Send `/v1/check` with `"save": "after"` and an event whose `agent` has 2,000 bytes. It gets `pending`, with `too_long`.
3. A second later, send the same event to `/v1/events`. `docs/http-api.md` says to do that "to be sure that the event is saved".
4. Ask for `n`.

A second way: use a short `agent`, and let the event carry the undeclared `"score": "n/a"`. Between steps 2 and 3, apply a schema that declares `score: int`.

## Expected

`duplicate`, or at least `rejected` with `may_count`. A rejected event counts nowhere unless its result says so, and a retry of a saved one gets `duplicate`.

## Seen

Step 3 gets `rejected`, `invalid`, not retryable, with neither `may_count` nor `saved_for`. `n` is 1. A caller who shortens the string and sends the event under a new ID counts it twice. By the same cause, `/v1/events` can't complete such an event if it is `unknown` or given up. Each way showed in 2 of 2 runs.

Control: with a short `agent`, or with `score: string`, the resend gets `duplicate` (1 of 1 each).

## Cause

`internal/client/encode.go`, `Write.encodeEvents` encodes a check's event with `AppendCheckEvent`, and any other with `Append`, which refuses long strings. It marks an event that it can't encode as `Rejected` without asking a shard for its ID, and sets `MayCount` only for an import's cut-off.

**Fix.** The client looks the ID up before it rejects the event, and sets `may_count`: see [the same fault after `require`](a-rejected-event-counts.md). Only a check can complete such an event if it is `unknown`.

**Test.** `TestTheResendOfAChecksEventIsNotRejected` in `internal/proof/e2e`.

The lookup [was not enough](a-resend-overtakes-a-checks-event.md) for a long string, and is left out there.
