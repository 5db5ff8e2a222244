# A second standby is promoted beside one that was promoted without the archive

State: fixed

Found by an independent tester, in the change that added the lease between regions.

**How it showed.** A region with two standbys was lost. One was promoted `--without-archive`, and later the other with a plain `lately promote`, which asked for nothing. Of 160 confirmed attempts, they answered 120 and 40, both as complete.

**Cause.** A promotion knew of another only by its claim in the archive, and one without the archive leaves none.

**Fix.** A promotion asks every other standby in the archived catalog. It goes on only if most voters of each one's catalog say that no promotion has begun there. Otherwise it withdraws its claim, and asks for the operator's word. One node's answer is not enough, since that node may be cut off from its own cluster.

**Test.** `TestAPromotionAsksWhetherAnotherStandbyWasPromotedWithoutTheArchive` in `internal/proof/e2e`.

**Cost.** While another standby is out of reach, a promotion needs `--old-region-is-off`. A standby from which the first region held no lease is not in its catalog, and is not asked.
