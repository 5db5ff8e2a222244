# A call fails just as its client moves to a promoted region

State: fixed

Found by a judged promotion that failed once on a crowded machine.

**How it showed.** One payment failed with `the cluster was recovered during the call`, though the schema was the same in both regions.

**Cause.** A call is encoded outside the client's lock. Calls under way follow a new lineage if that has their schema, but one that was encoded before the change and started after it always failed.

**Fix.** The client remembers whether it let the last lineage's calls go on, and treats such a call like those.

**Test.** `TestEventsFollowARecoveryOnlyIfItHasTheirSchema` in `internal/client`.
