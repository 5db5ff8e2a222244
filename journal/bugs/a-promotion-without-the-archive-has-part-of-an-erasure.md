# A promotion without the archive may have only a part of an erasure

State: partly fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** Two of three nodes lost the archive just before a shop was erased, and the region was then lost. After `promote --without-archive` the shop was gone, and 41 of 60 cards still named it.

**Cause.** Shards stop at different moments. The erasure ended after the printed time, and its key is only in the archived log, since shards keep hashes.

**Fix.** The command and the status say to run the promotion again with the archive, which finishes the erasure. The note stays until then, or until a vouch.

Keeping the key in the standby would store what was to be erased. Holding a shard back until the others have reached its erasure would only leave the shop there too. `lately standby` could repeat the erasures that it remembers, if it has survived.

**Test.** `TestKnownAPromotionWithoutTheArchiveHasPartOfAnErasure` in `internal/proof/e2e` shows it, and follows the cure.

**Cost.** None.
