# After two recoveries in a row, a client is answered from the wrong object

State: open

Found by an independent tester. It remains of [an earlier bug](a-recovery-reuses-a-version-of-the-schema.md), and needs no cut.

**Steps.** Start three nodes. The fields are `card`, `amount` and `fee`, and `card` has one count, by the second.

1. Lose n0 and n1, start two empty nodes, run `lately recover`, and vouch. Leave the schema as it is, for any length of time.
2. Start a gateway. Kill n2, and apply a schema that adds the sum of `amount`. Ask the gateway about it, and pause the gateway.
3. Lose n0 and n1. Start n2 and two empty nodes, and recover. Apply a file that has the sum of `fee` and then that of `amount`. Vouch.
4. After 65 seconds, save an event with an amount of 100 and a fee of 1 at a node. Resume the gateway, and ask it at once for the sum of `amount` since just before that event.

**Expected.** 100.

**Seen,** in 1 of 1 runs: 1, and complete. A run without the wait gave 1 too. A node says 100. Without step 1 the gateway says 100 too.

**Cause.** `SchemaToEvolve` in `internal/cluster/catalog/lineage.go` skips versions for each lineage passed, but 1,024 IDs only once. The lost change had made the same skip from the same schema, so both give the same IDs.
A shard answers a question of any version if it has an object with that ID.

**Test.** `TestKnownRecoveriesInARowGiveNoObjectIDTwice` in `internal/cluster/catalog` shows the IDs.
