# Moves and restores overfill nodes

State: fixed

Found by an independent tester.

**How it shows.** A drain, a rebuild or a join moved copies onto nodes that had no room for them, and their shards refused events from then on. A backup of 601 MiB was restored to a node with `--memory 64MiB`, with exit 0.

**Cause.** `reserve` (`internal/cluster/placement/load.go`) takes a node that has not been surveyed to have room, and such a shard to be empty. Planning starts after 1 s, and a survey takes at least 5. `backup.Restore` never compares the manifest's bytes with the budgets.

**Fix.** A move is ordered only on surveys, at most 5 s old, of its destination and of one of the shard's voters. The planner asks for missing ones at once. A node's room is less the copies that the map wants on it and that it lacks, so a new planner counts its predecessor's moves. A node without room is closed, and the plan is made again without it until a survey finds room.

A restore compares each node's share of the backup's files with its budget before it creates the cluster. Data can be larger in memory than in files, so a shard also refuses a restore's pages once one of its nodes is at its budget.

**Test.** `TestANodeIsGivenOnlyTheCopiesThatFit`, `TestMovesUnderWayCountAgainstANodesRoom` and `TestADrainPassesOverAFullNode` in `internal/cluster/placement`; `TestARestoreThatDoesNotFitIsRefused` in `internal/proof/e2e`; `TestAFullShardRefusesARestoresPages` in `internal/replicaset`.

**Cost.** Moves start about 0.1 s later. A rebuild waits, with two copies, if no node has room. A backup that fills the nodes needs a larger `--memory` to be restored, even if much of it has expired.
