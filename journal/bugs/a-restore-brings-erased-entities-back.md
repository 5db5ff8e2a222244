# A restore or a promotion brings erased entities back

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A restore that was killed after it had opened served an erased card for good, and `lately vouch` succeeded. `promote --without-archive` opened an unfinished restore. A restore to before a promotion missed an erasure with no warning. One to before a schema change left an erasure out, and exited with 0.

**Cause.** Only the command knew that erasures were owed. A later timeline's log was taken to begin at its first checkpoint. A repeat was refused if any of its places had a field that the restored schema lacked.

**Fix.** The [takeover](../unfinished-takeovers.md) stays in the catalog until the erasures are repeated. Until then a restored cluster answers no check, the status says why, and a vouch is refused. Only a standby can be promoted. A promoted shard's archived log begins with a mark of its opening, and one without that may lack erasures. A repeat searches the places that the restored schema has, and the command fails if any erasure is left.

After `promote --without-archive`, an erasure that ended after the printed time may have reached only some shards. Its key is only in the archive, so the command and the status say to run the promotion again with that.

**Test.** `TestAnInterruptedRestoreServesNoErasedEntity` and `TestARestoreToAfterAPromotionNeverReadsTheReplacedRegion` in `internal/proof/e2e`, which failed before.

**Cost.** A restore answers later, by the time of its erasures. One across an earlier release's promotion always warns that it may lack erasures.
