# After two recoveries in a row, a client is answered from the wrong object

State: fixed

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

**Fix.** IDs have 16 bits, too few to be unique across lineages, but each lineage has its own thousand versions. So a shard answers about an object that was added after a recovery
only if the question's version is in the same thousand as the shard's (`Schema.Agrees`). Otherwise it says that the schema is wrong, and the client refreshes. That also covers two recoveries on both sides of one cut.
No entry applies differently. The steps above then gave 100 in 3 of 3 runs, and 1 in 3 of 3 with the build before.

**Cost.** At the first change after a second recovery, questions about such objects wait for one refresh, as those of a named check do at any change.

**Tests.** `TestAClusterThatWasRecoveredTwiceRefusesCallsOfALostSchema` on real processes, which fails without the fix, and `TestNoLineageTakesAnothersObjectForItsOwn` in `catalog`.
They replace two expected-to-fail tests that asked for distinct IDs, which was one way to a fix and not the promise.
