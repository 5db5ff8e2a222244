# No token can run a recovery

State: open

Found by an independent tester.

**How it shows.** One node is down while the admin token is replaced, and the other two are then lost for good. The survivor refuses the old token, since the archive has its revocation, and has never heard of the new one. So `lately recover` is refused.

**Cause.** A node takes only revocations from the archive's catalog, not tokens, and a new token needs a working catalog.

**Fix.** None yet. Honouring the old token would [revive it](a-recovery-revives-an-archived-revocation.md). Restore the archive, or start the survivor without `--archive` for the recovery, and replace the admin token afterwards.

**Test.** `TestKnownASurvivorKnowsNoAdminTokenThatItWouldHonour` in `internal/proof/e2e`.
