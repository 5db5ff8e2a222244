# Once the gap is repaired, a second promotion repeats no erasure

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A standby was promoted without its archive, vouched for and repaired. When the archive returned, `lately promote` exited with 0, and an erased card stayed.

**Cause.** The command read the log from the start of the shards' gaps, which the repair had ended.

**Fix.** The map's takeover keeps that time for good.

**Test.** `TestAnErasureThatNoFollowerRemembersIsFinishedOnceTheArchiveIsBack` in `internal/proof/e2e` checks that the time outlasts the vouch, and that the second run finds the erasure. It leaves the repair out, which needs a wait of 6 minutes.

**Cost.** None.
