# After a recovery, a client saves values in the wrong objects

State: fixed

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
Questions have the same fault by another way: a shard answers a question of any version if it has an object with that ID, and the IDs were handed out again too.

**First fix.** Under rules 4, the first change of the schema after a recovery of the catalog skips 1,000 versions for each lineage passed, and 1,024 IDs of objects and of entity types
(`SchemaToEvolve` in `internal/cluster/catalog/lineage.go`). A shard then refuses the stale client's events and questions as it does after any change, and the client refreshes.
The skip is added to the present numbers, because a restored cluster is in lineage 0 again and keeps its schema's version. Fields' IDs are not skipped: they size every row, and no question names one.

**Tests.** `TestARecoveredClusterRefusesCallsOfALostSchema` on real processes, and `TestARecoveredCatalogRepeatsNoVersionOrIDOfALostSchema` in `catalog`. Both fail without the fix.
The tester's script passed 12 of 13 runs with the full pause. In the other, on an overloaded machine, the resumed gateway reported no event as saved for 60 seconds, and none was counted.
Its replies and logs were not kept, so the cause is unknown. It did not repeat in 48 later runs, eight at a time on four cores, of which 12 paused for over a minute.
In an earlier batch of 30, six gateways were gone, with empty logs. Each was paused when the shell that had started the batch ended, which points at the harness.

**Cost.** Versions of the schema have seven digits after such a change. Objects and types added after it have IDs of two bytes. The IDs last for about 60 recoveries that are each followed by a change.

Recoveries that don't know of each other's changes still give the same IDs, and [shards tell them apart by the version](two-recoveries-in-a-row-reuse-an-objects-id.md).

## What that left

None of this was shown on real processes.

- A cluster that has not switched to rules 4 is not covered, since its catalog accepts only the next version.
- A recovery whose survivor never heard of an earlier one, and that goes through a node with the same ID, begins the same lineage again. Its versions are then those of the lost one,
  as a test of the catalog showed. Only a clock or a random number could tell the two apart, and a lineage has room for neither.
- A lost catalog that made a thousand changes is not covered.

## Fix

The [lineage](../never-merge-two-histories.md) is now a random number beside the versions, and every handshake compares it. A client reaches no shard of a recovered cluster before it has replaced its map and schema.
So nothing is skipped any more, and version 2 may safely be given twice. A client of a recovery that the second one missed is refused, with both lineages in the error.

**Tests.** `TestARecoveredClusterRefusesCallsOfALostSchema`, `TestAClusterThatWasRecoveredTwiceRefusesCallsOfALostSchema` and `TestARecoveryThatMissedAnotherRefusesItsClients`, with real clients and processes.
`TestTheLastReleasesClientWorksAfterARecoveryUntilTheSchemaChanges` covers a client that knows no lineages.

`TestTheLastReleasesClientWorksAfterARecoveryUntilTheSchemaChanges` went with [the code that served an older release](../serving-only-the-last-release.md).
