# A fill clears the marks of given-up events

State: open

Found by an independent tester.

## Steps

1. Start three nodes and a gateway. The entity `card` has one object, `n: {counter: {}, keep: 2h, bucket: 1s}`, and events have an `amount`.
2. Save two events of the card `c1`.
3. Restart one node with `--memory 64KiB`, so that shards refuse events. Send three checks on `c1` with `"save": "after"`. They count 3, 4 and 5.
4. Wait 34 s, until the gateway has logged all three as given up. Restart the node with its usual memory. `n` is now 2, incomplete, which is right.
5. Apply a schema that adds `largest: {counter: {max: amount}, keep: 2h, bucket: 1m}`.
6. Run `lately import --only card.largest all.jsonl`, with a file of all five events, as `docs/import.md` says to. It succeeds.
7. Ask for `n` over an hour.

## Expected

`n` stays incomplete, or is 5. `docs/guarantees.md` says that the windows of a given-up event are incomplete until it is saved or a repair covers its time.

## Seen

`n` is 2 and complete. The three events are in `largest` only, and nothing shows any more that the other objects lack them. It showed in 2 of 2 runs.

Control: without step 6, `n` stays incomplete (2 of 2).

## Cause

`internal/engine/import.go`, `store.fill` calls `store.write` with `noteInFill`, and `store.write` (`write.go`) calls `clearMarkOf` for every update in that mode, although a fill carries only the chosen objects' inputs. Only a write to all of the entity's objects may clear the mark.
