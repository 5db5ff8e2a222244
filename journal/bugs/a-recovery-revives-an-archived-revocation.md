# A recovery revives a token whose revocation the archive has

State: fixed

Found by an independent tester.

**How it showed.** One node was down during a revocation, and the other two were lost for good. The survivor refused the token, since it had read the archive. After `lately recover` the token worked again, and so it did in later restores.

**Cause.** The recovered catalog went on from the survivor's copy, and became the archive's newest. The node then replaced its list of archived revocations with that catalog's.

**Fix.** The entry that begins the new lineage carries the archive's revocations, so no catalog without them is ever published. A node also never forgets one that it has read.

**Not built.** Revoking them after the recovery would leave a moment in which the archive's newest catalog lacks them, and would fail for the last admin token.

**Test.** `TestARecoveryKeepsARevocationThatOnlyTheArchiveHas` in `internal/proof/e2e`, and `TestARecoveredCatalogDropsEvenItsLastAdminIfTheArchiveHasItsRevocation` in `internal/cluster/catalog`.

**What is left.** The entry's list counts only after the switch to version 6. Before that, or [until an archive that was away answers](a-recovery-beside-a-silent-archive-revives-a-token.md), the runbook's check of `lately token list` is still needed.
A survivor whose only admin token the archive has revoked refuses every token, and so `lately recover` too. Restore the archive then, or start that node without `--archive` for the recovery.
