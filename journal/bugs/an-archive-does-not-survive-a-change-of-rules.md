# An archive can't be restored or followed across a change of the rules

State: fixed

Found by the first tests of an archive across two releases, before any release had the fault.

**How it showed.** As soon as version 6 of the rules existed, a restore of a version 5 archive failed with "the shard found the command malformed". So did a standby after both regions had been upgraded, and it could not be promoted.

**Cause.** A shard that follows an archive had one version of the rules for two logs: its own, and the archived one that its own carries. It refused a checkpoint of any other version. And a standby's catalog never switched, and its shards ignored their own log's change of the rules, so an upgraded standby stayed at version 5 for good.

**Fix.** The shard keeps both. Its contents take the rules of the checkpoint that it loads, so it applies each archived entry as the source did. It remembers the later rules of its own log, reads checkpoints up to those, and upgrades its contents when it stops following.

Upgrading the contents at the load, as the restore of a backup does, would have been shorter. But the entries after the checkpoint would then be applied under rules that the source didn't have.

**Tests.** `TestEveryReleasesSampleOfAnArchiveRestoresWhole` and `TestAStandbyFollowsThroughARollingUpgradeOfBothRegions` in `internal/proof/e2e`. `TestAFollowerHasExactlyItsSourcesState` in `internal/engine` now switches either side at a random step.

**Cost.** One more byte in such a shard's checkpoint. A standby can't follow a region that has switched before it, so upgrade the standby first.
