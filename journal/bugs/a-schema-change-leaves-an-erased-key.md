# A schema change left an erased key in checkpoints

State: fixed

**Found by** reading the merge, after a fault run had ended with two erased keys in one checkpoint. That node was still purging, so the run itself proved nothing.

**How it showed.** If the schema changed between a merge's commit and the end of its eviction, the purge ended with the erased key still in memory. Each checkpoint then held the key until the range's next merge, up to a day later. No answer was wrong.

**Cause.** An erased entity leaves an empty record, which hides its entry in the old file. In a later era a merge evicts no record, since its file may lack an object that is now on disk. It still noted the range as evicted, and that is what ends a purge.

**Fix.** Such a range doesn't count as evicted, so it is merged again.

**Tests.** `TestASchemaChangeDuringAnEvictionLeavesNoErasedKeyBehind` (`internal/engine`).
