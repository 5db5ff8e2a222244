# A standby marks nothing when a new require refuses its events

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with six shards, a counter `n` on `card` and a field `amount`.
2. From 16 threads, send checks with `"save": "after"` to one node, each on a new card and with no `amount`. Note the cards that get `pending`.
3. After a second, kill that node with SIGKILL, and at once apply the schema with `require: [amount]` through the other two.
4. Start the node again, and ask for `n` of each noted card. Ask again 50 s later for those that have 0.
5. If none has 0, take the rule out, and repeat with the next node.

## Expected

A pending event survives the failure of one process. If it is given up, its windows are incomplete.

## Seen

The standby logs `gave up the event ... invalid: amount: is missing`, and the card is 0 and complete. It showed in 2 of 2 runs, each in its third round, with 2 and 3 cards.
The standby also logs events as given up that the dead node had saved: 29 and 14 lines in those runs.

Control: if step 3 adds an unused field instead, nothing is missing or logged (6 rounds, 6,198 pending events). Release 18b4357 loses such events too, without the log line.

## Cause

`saveOrphans` (`internal/daemon/standby.go`) calls `Client.GiveUp` (`internal/transport/giveup.go`), which passes no codec. `giveUp` then has only the newest, which refuses the event, so there is no update to mark.
The dead node was the event's primary too, so no other copy has counted it. [The same fault in a first sender](give-up-after-new-require.md) was fixed with the codec that first accepted the event, which a standby doesn't have.

## Fix

If the newest schema refuses an event and no earlier codec is at hand, `giveUp` binds the fields that fit, and marks each entity that they name. A mark needs only the key, the ID and the time.
The event itself is still given up: it is logged, and its windows are incomplete. The shard ignores the mark of an event that it holds. The standby can't tell which those are, so it still logs them as given up.

## Test

One in `transport` failed without the fix. Only an event's own sender marks it now: `TestAnEventIsMarkedThoughANewSchemaRefusesIt`.

The standby, with its own tests, has since been [replaced](../a-node-waits-for-its-own-commit.md).
