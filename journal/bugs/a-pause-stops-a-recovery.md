# A pause of moves stops a recovery

State: fixed

Found by an independent tester on real processes, before a release had it.

**How it showed.** Moves were paused, two of three nodes were lost, and the operator ran `lately recover` and started two new ones. Every shard went on refusing writes, and its note asked for a node that was there.
`lately give-up` waits for the same copies, and `lately remove` refused a dead node.

**Cause.** A recovered shard takes writes once it has a second copy, and the pause held that back like any move.

**Fix.** A pause doesn't hold back the copies of a lost node that an operator has removed or given up. To end the pause instead would have set off the moves that the operator had stopped.

**Test.** `TestAPauseHoldsBackNoCopyOfANodeThatAnOperatorHasGivenUp` in `internal/cluster/placement`.
