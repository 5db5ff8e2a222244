# A rebuild that waited for room stopped a drain

State: fixed

Found by a review of the code, in release 1bcdac62.

**How it showed.** One zone had no room for a dead node's copies. A node of another zone was drained, and kept every shard that it shared with the dead one, though its peer had room.

**Cause.** The planner moves no other copy of a shard that is a copy short, so that the rebuild goes first. That rule is older than rebuilds that wait.

**Fix.** A draining node's copy moves if the shard's only absent node is dead and the plan keeps it in place. Moves that only even the nodes out still wait.
The new copy shares the old one's vote until it replaces it, so the shard has a majority throughout.

**Tests.** `TestADrainGoesOnWhileARebuildWaitsForRoom` in `internal/cluster/placement`. `TestACopyMovesBesideADeadVoter` in `internal/proof/sim` shows that the copies can make such a move.
