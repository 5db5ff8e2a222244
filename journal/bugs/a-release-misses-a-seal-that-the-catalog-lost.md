# A release missed a seal that the catalog had lost

State: fixed

`lately release` asked the archive whether the standby had opened only if the catalog was sealed. A catalog that `lately recover` has rebuilt from nodes which missed the seal isn't. A false release then let the first region
serve beside a standby that had opened with no gap.

**Fix.** A release always tries to revoke the seal in the archive, and is refused if the standby has used it. It also asks the nodes whether any copy of a shard is sealed. If one is, it is refused without the archive's word, as in a sealed catalog.
With no sign of a seal it gives the archive 2 seconds, since a region that has lost its standby and its archive must still be released.

**What went wrong.** The first version refused the release of an unsealed region too, since `errors.Is` compares only the codes of two API errors. `TestARegionStopsOnlyWithoutBothItsArchiveAndItsStandby` found that.

**What remains.** If the recovery has lost the seal of every shard too, and the archive doesn't answer, the region looks like one that was never sealed.

**Tests.** `TestAReleaseFindsASealThatTheCatalogLacks` writes the archive's record directly. `TestASealedRegionThatIsCutOffStaysSealed` checks that a survey finds the shards' seals. No test runs a recovery that loses a seal, or has a release
refused for a shard's seal alone: a map travels about as fast as a log, and a recovered catalog that reads the claim seals itself again.
