# A second promotion of one standby mixes two histories

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** A promoted region's volumes go back to snapshots from when it was a standby, and the operator promotes it again with `--without-archive`. It served with a clean status, and wrote a second history into its first one's timeline. A restore joined the two, and answered with 0 of 40 events, complete.

**Cause.** A node that started as a standby skipped the [comparison with the archive](../the-archive-as-a-witness.md), since a standby has archived nothing.

**Fix.** It compares like any other node. Its timeline is empty unless it has been promoted, and then the usual rule applies to its own log.

**Test.** `TestAPromotedVolumeThatGoesBackToItsTimeAsAStandbyStops` in `internal/proof/e2e`.

**Cost.** A standby's node that has `--archive` waits for it after a reboot, as others do.
