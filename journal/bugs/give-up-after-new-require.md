# An event given up after a new require is never marked

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes and a gateway, with a counter `n` on `card` and a field `amount`. Save 100 events of other cards.
2. Restart one node with `--memory 64KiB`, so that shards refuse events.
3. Send three checks on `c1` with `"save": "after"` and no `amount`. They count 1, 2 and 3.
4. Apply the schema with `require: [amount]`. Send one valid check on another card, so that the gateway learns of it.
5. Wait 43 s. The gateway logs the events as given up. Restart the node with its usual memory, wait 6 s, and ask for `n` of `c1`.

## Expected

The answer is incomplete, as for any given-up event whose sender lives.

## Seen

`n` is 0 and complete. It showed in 2 of 2 runs.

Control: if step 4 adds an unused field instead, `n` is 0 and incomplete (1 of 1).

## Cause

`internal/transport/giveup.go`, `Client.giveUp` encodes the event again with the newest schema and ignores the error, so there is no update to mark.

## Fix

The client keeps the codec that first accepted the event, and builds the marks with both that and the newest.

## Test

`TestAnEventIsMarkedThoughANewSchemaRefusesIt` in `transport`.
