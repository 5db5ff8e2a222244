# Two cut-off nodes confirm an old schema to a client that reaches all

State: partly fixed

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

## Fix

The witnesses must be of two zones (`internal/transport/witnesses.go`). Two of one zone suffice only if the other zones lack a majority of the catalog's copies, so a cluster in one zone works as before.

## What remains

Two nodes of different zones, or with no zone, that are cut off together can confirm an old schema. That takes two failures. Asking the catalog instead would make calls depend on it.

## Cost

A refresh may ask more nodes. A client that reaches only one zone of three gets `unknown` for an event that its schema refuses.

## Test

`TestACutOffZoneConfirmsNoSchema` in `transport` fails without the fix. `TestAZoneWithMostOfTheCatalogConfirmsASchema` covers the exception.
`TestKnownTwoCutOffNodesOfTwoZonesConfirmNoSchema` shows what remains, and is expected to fail.
