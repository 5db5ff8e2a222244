# A machine that is frozen with its clock answers stale

State: open

Found by a code review.

**How it shows.** A virtual machine whose monotonic clock stops while it is paused wakes after its shard has failed over. For about half a second it answers as `primary`, without the newer writes.

**Cause.** `ReadPath.read` (`internal/host/readpath.go`) judges the lease by that clock alone.

**Lead for a fix,** untried. Drop the leases when a request's clock has leapt ahead. Only a round trip to a peer for each batch of reads closes it wholly.

**Test.** `TestKnownAMachineThatIsFrozenWithItsClockAnswersNothingStale` in `internal/proof/sim`.
