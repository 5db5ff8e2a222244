# One log position has many answers

State: fixed

Found by an independent tester.

**How it shows.** While batches were saved, answers that named one position had 50,000, 50,384 and 50,960 events. All of those were durable.

**Cause.** The applier (`internal/engine/apply.go`) releases the shard every 64 updates, and a read reports the last entry that is wholly applied.

**Fix.** While an entry is applied in part, the applier keeps a filter of the entities that it has changed. A read of one of those waits for the entry's end. Any other entity is still as the last whole entry left it.
Holding the shard for the whole entry would have been shorter, but a large import would then stall every check of its shard.

**Test.** `TestOnePositionHasOneAnswer` in `internal/engine`.

**Cost.** A read of an entity that a large batch is changing waits for that batch, and so do the reads behind it. An entry that spans two groups of updates ends the second early. Speed was not measured.

**It came back for checks that save first and exclude their event.** An independent tester raced 16 callers, and 414 of 694 positions had several counts. Such a check is [answered at admission](../one-operation.md), and counts the events ahead of its own, but it named the applied position.
Its own entry's position would have been no better, since racing checks share an entry. Those answers now have the position 0 (`TestAnAnswerFromAheadOfTheLogNamesNoPosition` in `httpapi`).
