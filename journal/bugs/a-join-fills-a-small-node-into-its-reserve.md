# A join fills a small node into its reserve, and imports stop

State: fixed

Found by an independent tester. It remains after [the fix of overfilled nodes](moves-overfill-nodes.md).

## The promise

`docs/operations.md`: the cluster serves throughout a join, and copies that a node has no room for go to other nodes.

## Steps

1. Start three nodes with `--memory 512MiB` and 16 shards. `card` has a counter, and a sequence of 100 `note`s.
2. Import 200,000 rows for 2,500 cards, each with a `note` of 900 bytes. Each node then uses about 196 MiB. Wait 10 s.
3. Join a fourth node with `--memory 128MiB`, and wait 15 s.
4. Run `lately status`, and import 100 rows of new cards.

## Expected and seen

Expected: a healthy cluster, as before the join, and an import that ends.

Seen: the new node uses 101 to 109 MiB. 8 or 9 shards are degraded: "imports are refused, and new entities may be". The other nodes are under
40% full. The import stands at about half, and had not ended after 25 s. It showed in 2 of 2 runs.

Control: if the new node has 512 MiB, the cluster is healthy and the import ends at once.

## Cause

The planner fills a node to `fullShare`, 85% (`internal/cluster/placement/load.go`, `rooms`). But a small node's reserve begins earlier
(`reserveOf` in `internal/pressure/level.go`): at 75% of a budget of up to 128 MiB, and below 85% for any budget under 213 MiB.
A node's room should end below its reserve.

## Fix

A node's room ends at 97% of the memory before its reserve. That is 85% of a large budget, as before, and 73% of a small one.

`TestASmallNodeIsNotFilledIntoItsReserve` (`internal/cluster/placement`) shows it. The test beside it has a budget of 4.5 copies in place of 4, so that three still fit.
