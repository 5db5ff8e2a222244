# A bulk erasure filled a node's memory, and then its disk

State: fixed

Found by an independent tester, in release a680ff8b.

**How it showed.** `lately erase --file` had 20,000 cards, which two devices' sequences held, each with 10,000 items of about 800 bytes. The node had a budget of 400 MiB. Its resident memory went from 125 MiB to 1.5 GiB in 19 seconds, when we stopped it.
In an earlier run of four minutes the disk had filled, with 56 GB. The ballast for checkpoints follows the shards' memory.

**Cause.** A shard rebuilds a sequence for each key that it removes, and left each old tree to the sweep. That frees a leaf at a time, so it fell ever further behind.

**Fix.** A rebuild frees the old tree at once, which costs less than building the new one. A running snapshot first gets the leaves that it lacks. The same run now stays under 130 MiB. Only memory changes, so no rules do.

Such an erasure still [took minutes](a-large-erasure-takes-minutes.md), until the eighth release.

**Test.** `TestErasingManyKeysOfOneSequenceTakesLittleMemory` in `internal/tools/backfill`.
