# An erasure's search takes later events from other entities, unflagged

State: fixed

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

## Fix

Both places guessed afterwards which events had come before the erasure. Each has a record of that instead.

1. If any shard has an event that is stamped ahead, the erasure searches the items once before it drops the entities. Each sequence loses the key at the very times of those items, and then up to the erasure's time.
2. For five minutes after a key is blocked, a shard notes each update of an entity whose key holds it. One with no update goes whole, and one with only later events stays.
   One with both loses the bucket that spans the erasure, which is flagged, reported, and mended by a repair. The shard decides this as it applies the command, so no event can slip between the test and the drop.

Two mistakes on the way: the short path for usual live updates skipped the note, which a test showed. And "the entity had no record" is no test for a new one, since copies sweep expired records at different moments.

The tests are in `internal/tools/backfill/erasesearch_test.go`. The costs were not measured: up to one more search, and a lookup in the blocklist for each update of a longer key in those five minutes.
An event that is stamped ahead, and arrives between the first search and the drop, keeps its key in a sequence. A second run of the command names that key.

The first fix blanked each sequence up to its newest item that was stamped ahead, and so took the key from later items before that one. A redaction can now name one millisecond.
Only a later item with exactly the time of an erased one still loses its key. The first try at that visited a longer key one part late, so a page that was listed again after a failover counted it twice; a test showed it.
