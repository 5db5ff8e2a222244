# A standby can't be promoted while it reloads a shard

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** The archive failed while a standby loaded a checkpoint after a gap. `promote --without-archive` was then refused, and all shards stayed closed. Also, `restore --check` passed where the restore failed on a damaged older catalog, and a standby that was upgraded after its source failed for good.

**Cause.** The follower emptied a shard after the checkpoint's first file. A restore read an older catalog only to tell which imports had ended. A shard that has refused a page refuses the rest of that load.

**Fix.** The follower downloads and verifies the whole checkpoint first, into a temporary file and still encrypted. Memory would not do for a shard with objects on disk. A shard that is loading all the same, since the follower died, is promoted empty and flagged for all time. Without the older catalog, imports count as unfinished. A standby with older rules than its archive waits and says so, and a load that was refused begins again.

**Test.** `TestAStandbyKeepsAShardUntilItHasAllOfTheNextCheckpoint` and `TestADamagedOlderCatalogOnlyLeavesImportsUnfinished` in `internal/archive`, and `TestAShardThatIsLoadingHoldsNoPromotionUp` and `TestAStandbyThatIsUpgradedLastCatchesUp` in `internal/proof/e2e`. All failed before.

**Cost.** `lately standby` needs temporary space for four shards.
