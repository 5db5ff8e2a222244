# A quorum's answer hides a rollback

State: fixed

Found by a test of real processes, in about one run of eight.

**How it shows.** All of a shard's volumes go back to snapshots, and there is no archive. A caller that had seen the lost writes gets a short answer from a secondary, with the role `quorum`.

**Cause.** The client compared only primaries' replies with what it had seen, and only those had an origin. After a restart of all nodes, its first read may go to a secondary.

**Fix.** A quorum's answer has its copy's origin too. The client refuses one that is behind what it saw, or whose origin overlaps another. A secondary that has just restarted knows no origin, so only its position can show the rollback.
A second reader found the same hole in answers with the role `secondary`. The client now refuses one that lacks what a primary had shown before its staleness began.

**Test.** `TestAQuorumsAnswerIsRefusedIfTheShardHasGoneBack`, `TestAnotherCopysAnswerIsRefusedIfItLacksWhatAPrimaryHadShown` and `TestACallerRefusesAShardThatHasGoneBackBehindWhatItSaw`.
