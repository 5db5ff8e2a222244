# A replay remembered IDs that the cluster had forgotten

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** Twenty orders came again after 14 minutes, with the same IDs. Live, all were saved. The replay called 18 of them `duplicate` or `id_conflict`. The release before had it right.

**Cause.** From rules 7 on, a shard forgets IDs by the stamp of the entry before the current one. A live shard logs the time when it is idle, and a replay's didn't. So a row depended on whether some other card's event had fallen into its shard.

**Fix.** Before a shard's first step in each period of 10 seconds, the replay applies an empty entry with that period's start. A question needs a second, since it is no entry itself. The stamps depend only on the step's own time, so the second pass, for a hop's members, reaches the same state.

**Cost.** About 2% of a replay of a million events, which is within the noise of four alternating runs. Sending both entries before every step was tried first.

**Test.** `TestAnIDIsForgottenInAnIdleShardToo` in `internal/tools/replay`.
