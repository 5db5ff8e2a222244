# An erasure's search takes later events from other entities, unflagged

State: open

Found by an independent tester.

## Steps

Import one old event for each of 30,000 cards, and start `lately erase card --file` with all of them. Once card c0 answers 0, wait 20 ms, and save a new event of c0, stamped at the present.

1. **A sequence.** `device` has a sequence of cards. Before the erasure, save events of 60 unrelated cards and devices that are stamped 30 s ahead. The new event names a new device.
2. **A longer key.** `card` counts only payments, and `pair`, with the key `[card, device]`, counts every event. The new event is a login on a new device.

## Expected and seen

The event is acknowledged, and is later than the time that the command prints for c0, so it should stay everywhere. The command exits with 0.

1. The card counts it, but the device's item has lost its card, and is complete (2 of 2 runs). If the unrelated events are stamped at the present, the item keeps its card.
2. The pair goes from 1 to 0, and is complete (2 of 2 runs). If the event is a payment, the pair also goes to 0, but is flagged.

## Cause

Both are in `internal/erasure/erase.go`.

1. `judgeItem` blanks items up to the newest event of the whole shard, so one fast clock anywhere moves the limit up to a minute ahead.
2. `eraseHolder` erases the longer key up to the present unless the erased entity is held again. Any `where` on the entity's objects defeats that test, and not only a payee.
