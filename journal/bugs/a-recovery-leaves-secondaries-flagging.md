# After a recovery, secondaries flag every answer until a check saves after

State: fixed

**Found by** a second reader of the simulator's oracle, before any release had it. The oracle allowed the flag for [lost memories](answers-are-trusted-between-a-power-cut-and-its-mark.md) for as long as a copy gave it.
Once it demanded an end, seed 1979 had two secondaries that still flagged after two minutes at rest. It was not tried on real nodes.

**Cause.** A recovery keeps the shard's roster, and resets the time at which the shard was last settled. The primary took that for a shard that has never had a pending event, and left its roster alone.
So the roster went on listing memories that were lost, which is what makes a secondary flag its answers.

**Fix.** The primary of a recovery empties an unused roster that lists a holder. The first version emptied any unused roster, which also changed runs that had no recovery.

**Test.** `TestARecoveredShardsSecondariesTrustTheirAnswersAgainWithNoCheckThatSavesAfter`, in the simulator. Every random run now also demands that no copy has that flag 2 s after the cluster has come to rest.

**Cost.** Such a shard logs a note each minute, as do all that have had a pending event.
