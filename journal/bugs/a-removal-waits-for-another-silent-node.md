# A removal waits for another silent node

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Start six nodes with `--replace-after 5s` and no zones, and create a cluster of 24 shards.
2. Kill two that share the fewest shards, here n6 and n4. Say that n6 is lost for good, and n4 is being repaired.
3. Start n7 with `--join`, and run `lately remove n6`.

## Expected and seen

With over a fifth of the nodes silent, `docs/operations.md` says to add nodes and remove the lost ones. Each shard of n6 that has two live copies should then get a third, since five empty nodes are up.

Two such shards are still "degraded: n6 doesn't answer" after 60 s, though n4 holds no copy of them, and the command doesn't end (4 of 4 runs). It says that a move needs its shard's other nodes up and a node with free
memory, and both hold. In those runs one further shard had lost both nodes. In a run where no shard had, the command was stuck too, and `lately remove` of the second node ended the wait.

If n4 keeps running, the command ends and every shard has three copies (2 of 2).

## Cause

`Plan` in `internal/cluster/placement/plan.go` knows nodes' states and not their silence, so it gives some of n6's copies to n4. `move` in `pacer.go` then waits for that destination.
`declareDead` in `planner.go` never marks n4 as dead, since the draining n6 still counts toward a mass outage, so no other plan is made.

**Fix.** When a move's destination has been silent for 5 s, the planner closes that node and plans again without it, as it does for a node without memory. It reopens the node once that answers a survey. No move is ordered toward a node that has not just answered one.

**Test.** `TestARemovalPassesOverAnotherSilentNode` in `internal/cluster/placement`.

**Cost.** Some copies move a second time when the silent node returns.
