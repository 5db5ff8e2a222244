# A retry with a later time counted twice beside a repair or a new type's fill

State: fixed

**Found by** an independent tester.

**How it showed.** A repair loaded 40 events of 7 minutes ago, and their retries then got `saved`: 80 for 40, complete. After the fill of a new entity type, retries got `duplicate`, and the type had 80 all the same.

**Cause.** Only its ID shows that such a retry is no new event. A repair remembered no ID. A fill noted IDs in the object's own table, which ordinary writes consulted only for times from before the object was added.

**Fix.** From rules 6 on, every path that saves a recent event compares its ID with every other, in either order.

- A repair remembers the IDs of events that a live write would still have left. The property test of mirrors then failed: a mirror brought the uncorrected record again, which now conflicted with the corrected one. A record that the first topic has brought is a duplicate in a repaired period.
- A repair that follows the retry is refused, and prints a period that covers both tries. The sign is that a shard remembers more of the files' IDs than the period's spans have events. Leaving such rows out instead would lose the event if another repair had removed the retry.
- A new type's writes look in the fill's table for a while, and are noted in a table that a later fill looks in. Using the ID log for that would have covered only a fill within `remember_ids`, and most come hours later. One table for each object would have multiplied the memory.
- `only` with `unique_ids` noted no ID at all, so even a retry with the same time counted twice. It notes those of recent events.

A repair can't notice a retry whose ID is forgotten by then. That is [a row with a corrected time](a-row-with-a-corrected-time-counts-twice.md).

**Test.** `TestARetryAfterARepairIsADuplicate`, `TestARepairAfterARetryMustCoverBothTries`, `TestANewTypeCountsARetryAndItsFilledFirstTryOnce`, `TestAFillFlagsAFirstTryWhoseRetryARepairMayHaveRemoved` and `TestAFillWithUniqueIDsRemembersThoseOfRecentEvents` (`internal/tools/backfill`).

**Cost.** A new type holds the IDs of its first `remember_ids` and 7 minutes until it is filled, or its `keep` has passed. For those minutes, all live writes take the engine's general path. Neither was measured.
