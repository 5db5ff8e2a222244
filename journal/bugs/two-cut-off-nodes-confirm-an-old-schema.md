# Two cut-off nodes confirm an old schema to a client that reaches all

State: fixed

Found by an independent tester.

## Steps

1. Start six nodes in three zones, with six shards and an entity type `t0` with the key `k0`. Start 20 gateways.
2. Find the catalog's preferred primary. Drop all packets between the two nodes of its zone and the other four. The gateways still reach all six.
3. Wait 2 s. Through the four, apply a schema that adds a field `k1`, and an entity type `t1` with that key.
4. Once `schema apply` has returned, send each gateway one event that has only `k1`.

## Expected

Each event is saved, or at worst `unknown`.

## Seen

Some are `rejected`, with `invalid`, "the event carries no entity's key" and `"retryable": false`: 3 and 4 of 20 in 2 of 2 runs. A call to one of the two nodes was also rejected in one of those runs.

Control: with only the preferred primary cut off, all 20 are saved. Release 18b4357 rejects all 20.

## Cause

`directory.refresh` (`internal/transport/directory.go`) takes any two answers as confirmation (`client.SchemaWitnesses`). It asks the preferred primary first, and then a node at random, which is the other one of the zone one time in five.
Neither node says that it has lost touch with the catalog. [The earlier fix](unconfirmed-schema-rejects-events.md) leaves this open only for a client that is cut off with them, but the client needn't be, and the loss of one zone is enough.

## A failed try

The first fix asked for witnesses of two zones. Two nodes of different zones, or with none, could still confirm an old schema, and the search for a second zone
[made valid checks fail](checks-fail-at-a-schema-change-beside-a-silent-node.md). Counting nodes was the wrong test: none of them knew whether it was current.

## Fix

A shard's lease is such knowledge. `lately schema apply` succeeds only once every shard has the schema, so a primary with a lease, whose shard has nothing newer than its map, proves that no newer schema is in force.
It says so in its reply with the map (`ReadPath.ConfirmsSchema`), and one such reply confirms. The rule of zones is deleted. Until the switch to rules 4, two replies do too, since old nodes confirm nothing.

If the cut-off nodes hold a shard's majority, they can still confirm the old schema. `lately schema apply` then fails, and says that the new one is not yet in force.

## Cost

While no shard that the client asks about has a primary, an event that its schema refuses gets `unknown`. Otherwise a rejection takes one request in place of two or more.

## Test

`TestTwoCutOffNodesOfTwoZonesConfirmNoSchema` and `TestACutOffZoneConfirmsNoSchema` in `transport`, and `TestOnlyANodeWithALeaseConfirmsItsSchema` on real processes. With the steps above, all 20 events were saved.
