# A recovery beside a silent archive revives a token

State: fixed

Found by an independent tester, before any release had [the first fix](a-recovery-revives-an-archived-revocation.md).

**How it showed.** The survivor had missed a revocation, and was recovered while its archive was away, or while it ran without `--archive`. When the archive was back, the recovered catalog became its newest. The token then worked in a restore, and in the first case on the nodes too, for good.

**Cause.** Only the recovery itself asked the archive.

**Fix.** The catalog's primary reads the archive's newest catalog before it writes a later one, as it did to notice a rollback. If that has revocations which its own lacks, it first repeats them.

**Test.** `TestARecoveredCatalogIsArchivedOnlyWithTheArchivesRevocations` in `internal/archive/ship`.

**Cost.** If the revoked token is the last admin, the nodes refuse it, and archive nothing until an operator has [made another](../../docs/security.md). Their log says why.
