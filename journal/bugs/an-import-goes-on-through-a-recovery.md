# An import went on through a recovery, and called the lost rows saved

State: fixed

**Found by** an independent tester.

**How it showed.** A shard was recovered from an old copy during an import. The import reported 400,000 events saved. After `lately vouch`, up to 40 of 2,000 cards lacked their events, complete.

**Cause.** A job noticed only a recovery of the catalog. Fills and repairs had the same gap.

**Fix.** Each job reads every shard's last recovery when it begins, and again before it marks anything done. If one differs, it fails and says to run it again. An import also marks its period incomplete again, since the old copy may lack that mark.

**Test.** `TestAJobThatMeetsARecoveryFailsAndCanBeRunAgain` (`internal/tools/backfill`).

**Cost.** Two more queries to each shard, and three for a fill.
