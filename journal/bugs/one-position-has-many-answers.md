# One log position has many answers

State: open

Found by an independent tester.

**How it shows.** While batches were saved, answers that named one position had 50,000, 50,384 and 50,960 events. All of those were durable.

**Cause.** The applier (`internal/engine/apply.go`) releases the shard every 64 updates, and a read reports the last entry that is wholly applied.

**Lead for a fix,** untried. Mark an answer from the middle of an entry, or make it wait for the entry's end.

**Test.** `TestKnownOnePositionHasOneAnswer` in `internal/proof/e2e`.
