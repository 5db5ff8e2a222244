# A recovery discards acknowledged events that the archive has

State: fixed

**Found by** a review of the code, in release 1bcdac62.

**How it showed.** A shard lost its majority, and its surviving copy was behind the archive. `lately recover` refused, and printed a restore that keeps those events.
With `--accept-loss` it discarded them, and flagged their windows. If the archive was out of reach, it didn't even refuse without that flag.

**Cause.** One flag meant both "don't ask" and "discard the archive's entries". Every script has it for the first meaning, so no script ever met the refusal.

**Fix.** The command refuses while the archive has more, or can't be compared, whatever `--accept-loss` says, and prints the promotion or the restore.
`--without-archive`, which `promote` and `vouch` have too, is for an operator who can't restore it. Without that, a broken archive would keep the cluster down for good.

A replay into the survivor would spare the new nodes, and was not built. [It changes the replica's protocol](../the-plan-of-a-recovery.md#why-there-is-no-replay), and keeps no event that the restore doesn't.

**Cost.** A script that recovers a cluster with an archive can now stop. An idle shard's empty entries count as entries, so it may stop when no event is at stake.

**Tests.** `TestARecoveryRefusesToDiscardWhatTheArchiveHas` runs the printed restore, and finds both events. `TestARestoreHasWhatARecoveryWithoutTheArchiveHasDiscarded` takes the other way.
