# A copy that is catching up holds checks

State: fixed

Found by an independent tester.

**How it showed.** While a node returned, a check that left a silent primary for that node's copy waited there for up to 250 ms, and was then refused.

**Cause.** A secondary holds a quorum read until it has applied the log that it and the other secondary share. It did so however long its backlog was.

**Fix.** A secondary that is stale and knows of a long backlog refuses at once. The client then asks the other secondary, which needs only this copy's log.

**Test.** `TestACopyThatCatchesUpHoldsNoRead` in `internal/proof/sim`.
