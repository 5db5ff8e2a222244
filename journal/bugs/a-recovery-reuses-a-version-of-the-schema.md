# After a recovery, a client saves values in the wrong objects

State: open

Found by an independent tester. Release 18b4357 has it too, and there its gateway still did so 75 seconds later, with no pause.

**Steps.** Start three nodes and a gateway. The fields are `card`, `amount` and `fee`, and `card` has one count, by the second.

1. Kill n2. Apply a schema that adds the sum of `amount`, which is version 2. Save an event through the gateway, and pause the gateway.
2. Lose n0 and n1. Start n2 and two empty nodes, and run `lately recover`. The schema is back at version 1.
3. Apply a file that has the sum of `fee` and then that of `amount`. This is version 2 again. Vouch.
4. After 65 seconds, resume the gateway, and send it three events with an amount of 100 and a fee of 1. Ask about the window that starts just before them.

**Expected.** The sums are 300 and 3.

**Seen,** in 4 of 4 runs. All three events are `saved`. The amount is 0 and the fee is 300, both complete, and outside the period that `vouch` says to repair.
If step 3 applies the file of step 1, both are right. With no pause, the gateway does the same until its next refresh (2 of 2), which falls inside the flagged minute.

**Cause.** A recovered catalog gives its map a version above all that the lost nodes can have published, but `Evolve` in `internal/schema/evolve.go` numbers the next schema from the survivor's.
Updates and queries name only that number, and objects by their place. So a client that holds the lost version 2 is taken to hold the new one, and nothing makes it refresh first.
A recovery of the catalog could skip versions of the schema too, or a shard could compare a hash.

**Test.** `TestKnownARecoveredClusterRefusesAnEventOfALostSchema` in `internal/proof/e2e`.
