# An object that is added to a young type misses events that were stamped ahead

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Start three nodes with 12 shards, the fields `card`, `ip` and `amount`, and the type `card`.

1. Save six events of one card, each with another `ip` and an amount of 100, stamped 50 seconds ahead.
2. Apply a schema that adds the type `ip`, with a count `n`. Five seconds later, apply one that adds `ip.spend`, a sum of `amount`.
3. Wait a minute, and fill both objects from a file of all six events.

**Expected.** Each address has a count of 1 and a spend of 100.

**Seen,** in 3 of 3 runs. The fill exits with 0. Each count is 1, and each spend is 0, complete. If both objects come with the type, both are right.
It takes a second change of the schema before the time of an event that was saved before the first.

**Cause.** `inherit` in `internal/engine/schemachange.go` allows a minute for events that were stamped ahead only if the type is new to the shard. For an object of a type that the shard has, it goes by the shard's own newest event,
although the type's events from before it was added went to other shards. So the object is complete from too early a time, and `sendFill` leaves out the later rows as ones that it has had.
A new object should lack at least what its type lacked when that was added.

**Fix.** Under version 4 of the rules, a new object is incomplete at least as far as any object that its type had before the change. That holds for `seen` too, and if the same change drops the other objects.

**Test.** `TestAnObjectOnAYoungTypeLacksNoEventThatWasStampedAhead` in `internal/tools/backfill`, which failed before.

**Cost.** An object that is added within a minute of its type is incomplete until that minute has passed.
