# A repair crashes on rows of erased entities

State: fixed

Found by an independent tester.

**How it showed.** `lately repair` died with "concurrent map read and map write", before it had changed anything.

**Cause.** Each shard's comparison added its erased keys to a map that the other shards' comparisons were reading.

**Fix.** `findErasedRows` finds them all in a pass of its own. A lock would have ended the crash, but left the preview depending on the order of the shards.

**Test.** `TestARepairFindsErasedKeysBeforeItComparesShards`. A first version relied on the race detector, and passed without the fix.

**Cost.** In a cluster that has had an erasure, a job loads its spooled updates once more.
