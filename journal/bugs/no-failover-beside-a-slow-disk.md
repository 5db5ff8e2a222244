# A failover never ends beside a slow disk

State: open

Found by an independent tester.

**How it shows.** With a primary dead and fsyncs of 1.1 s on a survivor, about 50 elections were won in 40 s, and nothing was saved.

**Cause.** A commit may wait for two fsyncs, and `tickPrimary` (`internal/replica/lead.go`) resigns after 2 s without one. Each new epoch keeps the disk busy.

**Lead for a fix,** untried. Double `stallLimit` after each resignation with no commit, and likewise the wait for an election.

**Test.** `TestKnownAFailoverEndsBesideSlowDisks` in `internal/proof/sim`.
