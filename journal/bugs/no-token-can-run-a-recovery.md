# No token can run a recovery

State: fixed

Found by an independent tester.

**How it shows.** One node is down while the admin token is replaced, and the other two are then lost for good. The survivor refuses the old token, since the archive has its revocation, and has never heard of the new one. So `lately recover` is refused.

**Cause.** A node takes only revocations from the archive's catalog, not tokens, and a new token needs a working catalog.

**Fix.** `lately recover` and `lately token create` take `--certs`, and then show the nodes' certificate. Nodes have always given that every right, so its holder gains nothing new.
Honouring the old token would [revive it](a-recovery-revives-an-archived-revocation.md). Taking new tokens from the archive would not help a cluster whose only admin token is lost.

**Test.** `TestTheNodesCertificateRecoversASurvivorThatKnowsNoValidAdminToken` in `internal/proof/e2e`.
