# The retry of a check is `rejected`, and counts, once its question is no longer valid

State: fixed

Found by an independent tester. It is a sibling of [a rejected event that counts](a-rejected-event-counts.md), and shows at 18b4357 too.

## The promise

`docs/guarantees.md`: a rejected event counts nowhere, unless its result says otherwise.

## Steps

1. Start three nodes. `card` has the counters `n` and `m`, and there is a named check `pay`.
2. Send `/v1/check` with an event, `"save": "first"` and a question about `m`. Send `/v1/checks/pay` with another event. Both are `saved`.
3. Apply a schema without `m`, in which `pay` is called `pay2`, with `--allow-drop`.
4. Send both calls again, as after lost replies, and ask for each card's `n`.

## Expected and seen

Expected: `duplicate`, or `rejected` with `may_count`.

Seen: 400 and 404. Each result is `rejected`, with neither `may_count` nor `saved_for`, and each count is 1. It showed in 2 of 2 runs.
Any other invalid question beside a saved event gives the same, whether the check saves first or after.

Control: after a schema that only adds an object, both retries get `duplicate`.

## Cause

`Check.planLookup` (`internal/client/lookup.go`) looks the ID up only if the event itself is invalid. `Check.finish` (`internal/client/check.go`)
calls the event of any check that fails with `invalid` or `not_found` rejected.

## Fix

Once the schema has changed, the event of a check that fails for its name or a question has `may_count`. Its ID is not looked up: such a check is a caller's mistake, and
would cost a logged write each time. So the flag is also set for an event that was never sent before.

`TestTheRetryOfACheckWhoseObjectWasDroppedMayCount` (`internal/proof/e2e`) shows it.
