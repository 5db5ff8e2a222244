# Far fewer than 2,048 given-up events go to the filter

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with one shard, and a gateway. `card` has a counter `n`.
2. Stop all nodes. Send the gateway 1,000 checks with `"save": "after"`, each on its own card, whose key is 64 hex digits.
3. Wait 33 s, until it has given all up. Start the nodes, and wait 8 s. All 1,000 cards are incomplete, which is right.
4. Send all 1,000 events again to `/v1/events`, as the log line says to. All are `saved`.
5. Ask for `n` of each card.

## Expected

All are complete. `docs/guarantees.md` says that a shard keeps track of 2,048 such events, and that saving one ends its flag.

## Seen

413 cards stay incomplete, and only a repair of all entities clears that. With keys of 16 characters, 632 of 2,000 do. It showed in 3 of 3 runs.

Control: with 300 events, none stays incomplete (1 of 1).

## Cause

`internal/wire/codec/missing.go`, `Codec.AddMissing` lists only `maxMissingBytes`, 48 KiB with whole keys, and puts the rest in the filter. While a shard is down, `markMissing` (`internal/transport/giveup.go`) repeats its first command, so all further events of the outage gather in one `Missing`.

## Fix

The sender keeps as many commands as it takes to list 2,048 updates of a shard, and only the rest go to the filter.

## Test

`TestSavingManyGivenUpEventsEndsAllTheirMarks` in `transport`.
