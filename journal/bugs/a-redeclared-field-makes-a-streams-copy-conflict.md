# After a field is declared again with another type, a stream's true copy of an event gets `id_conflict`

State: fixed

Found by an independent tester.

**Steps.**

1. Start three nodes with an unused field `price: string`, and a consumer without `--dead-letter`.
2. Save an event with `"price": "12.50"` through `/v1/events`.
3. Drop `price`, and declare it again as `float`.
4. Send the same event to `/v1/events`, and to the topic.

**Expected.** A duplicate on both paths.

**Seen.** HTTP says `duplicate`. The consumer exits with `id_conflict`, and again at its next start. With `--dead-letter` the record becomes a letter, and the count is right.
It shows in 2 of 2 runs. If `price` comes back as `string`, the consumer goes on.

18b4357 passes: the comparison under earlier fields caused this.

**Cause.** `plan.addDroppedSlots` (`internal/ingest/dropped.go`) adds no slot for a name that is declared again. So `Schema.BindDropped` gets the value already converted to the new type, 12.5, and computes the old fingerprint from that in place of `12.50`.

**Fix.** For a name that had another type, the event carries the value as it was read, and each type converts that.

**Test.** `TestAFieldThatWasDeclaredAgainIsReadInItsEarlierTypeToo` in `internal/ingest`.

**Cost.** Such a field's value is read twice.
