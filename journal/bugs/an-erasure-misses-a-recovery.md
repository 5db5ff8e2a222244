# An erasure that waited for its cutoff missed a recovery

State: fixed

**Found by** an independent tester.

**How it showed.** A sender's clock was 55 s fast, so an erasure had to wait. Meanwhile a shard was recovered from a copy that lacked the erasure. The command then exited with 0, and the card had its events.

**Cause.** An erasure looked for recoveries only at the end of each slice of keys, and only for those since that slice's start.

**Fix.** Every reading of the shards' states is compared with the call's first, and one such reading ends the call.

**Test.** `TestAnErasureFailsIfAShardIsRecoveredWhileItWaitsForItsCutoff` (`internal/tools/backfill`).

**Cost.** None.
