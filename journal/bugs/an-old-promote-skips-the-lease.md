# The last release's `lately promote` skips the lease of upgraded regions

State: fixed

Found by an independent tester, in the change that added the lease between regions.

**How it showed.** Both regions were upgraded, and an operator's machine was not. Its command opened the standby at once. The first region, which was cut off, answered 1 of 2 attempts as trusted until its lease ended.

**Cause.** Only the command waited for the lease. The standby's nodes opened their shards for any caller with the right.

**Fix.** A standby's catalog records that it grants leases, before the first grant. From then on its nodes open no shard until the map has a takeover, which only a command that knows of leases records. Refusing under rules 6 alone was rejected: a standby is upgraded first, and the old command is right for as long as the first region has no lease.

**Test.** `TestAStandbyThatGrantsALeaseOpensOnlyForARecordedTakeover` in `internal/proof/e2e`.

**Cost.** The old command fails only after about a minute of retries. The refusal can't be final, since a node whose map is a moment behind gives it to the new command too.
