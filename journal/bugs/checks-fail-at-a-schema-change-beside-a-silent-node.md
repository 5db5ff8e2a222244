# Valid checks fail at a schema change while a node or a zone is silent

State: fixed

Found by an independent tester.

## Steps

1. Start six nodes in the zones a, b, c, a, b, c, with 24 shards and `--replace-after 1h`, and two gateways.
2. Freeze n1. Or cut n1 and n4, which are zone a, off from all the rest. Wait 5 s.
3. Send checks that save after to both gateways, from eight callers, with `timeout_ms: 2000`.
4. Apply 12 to 16 schemas that only rename a named check which nobody calls.
5. Send 30 events with a text in an `int` field, one by one.

## Expected

Every check is answered, and every invalid event is `rejected`.

## Seen

Checks wait 2 s and fail with "the call's timeout passed while the schema was changing": 7 and 5 beside the frozen node, and 30 and 13 beside the cut zone (4 of 4 runs). Each caller has only one check out at a time.
Beside the cut zone, 10 and 5 of the 30 invalid events were `unknown`, with no schema change under way. So was 1 of 60 beside the frozen node.

Control: with no node away, nothing fails and all 30 are rejected.

It is a regression: 18b4357 passes in both cases.

## Cause

`directory.refresh` (`internal/transport/directory.go`) needs answers from two zones, but `sources` draws only the catalog's first node, three at random and a seed, whatever their zones. If those that answer are of one zone, `retry.AnyOf` waits for the silent ones until `refreshTimeout`, which is 2 s, and asks no others.
A client refreshes once at a time. So a valid check that has met a shard with another version of the schema waits behind that refresh, and its own 2 s pass.

## Fix

[One primary's reply confirms a schema](two-cut-off-nodes-confirm-an-old-schema.md), and a refresh asks the nodes of a shard, so the first live answer nearly always ends it. One that has an answer waits 500 ms for silent nodes, in place of 2 s.
With the steps above, beside the zone and beside the node, all of some 78,000 checks were answered, and all 60 invalid events rejected.

**Test.** `TestAnInvalidEventIsRejectedAtOnceBesideASilentZone` in `internal/transport`, which failed before.

**Cost.** None.
