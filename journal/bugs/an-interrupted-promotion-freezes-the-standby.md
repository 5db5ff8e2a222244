# After an interrupted promotion, the standby takes nothing more, and reports no lag

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** The command was interrupted between opening the shards and opening the cluster. The first region went on, the standby reported a lag of 0, and a second run kept 40 of 1,240 events.

**Cause.** Only the command knew that a promotion had begun. Open shards take nothing from the archive, and the follower left them out of its lag.

**Fix.** The catalog records a [takeover](../unfinished-takeovers.md) before the first shard opens, with the shards' stamps. `lately standby` opens and fences a cluster that has one. The status has a note, and a second run prints the recorded age.

**Test.** `TestAStandbyCompletesAnInterruptedPromotion` in `internal/proof/e2e`, which failed before.

**Cost.** Interrupting the command no longer stops a promotion that has begun. If `lately standby` isn't running either, the first region goes on until the second run, and those events are in the flagged gap.
