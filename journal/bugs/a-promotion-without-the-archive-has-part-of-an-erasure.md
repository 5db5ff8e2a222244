# A promotion without the archive had only a part of an erasure

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** Two of three nodes lost the archive just before a shop was erased, and the region was then lost. After `promote --without-archive` the shop was gone, and 41 of 60 cards still named it.

**Cause.** Shards stop at different moments. The erasure ended after the printed time, and its key was only in the archived log, since shards keep hashes.

**Fix.** A following shard keeps the commands of its erasures, and so their keys, until their searches have ended and the slowest shard is past them. Each replay brings that stamp. The promotion reads them, opens the cluster and repeats them.

The first fix kept the keys only in the memory of `lately standby`, so as to store nothing that was to be erased. They were lost with that process, and a slower shard stores the key anyway. That memory still serves if the promotion's command dies just after the shards have opened.

In four cases nobody has the key: the erasure hadn't reached its key's shard, so that even the archive may lack it; its type was dropped; the shard had over 2 MiB of keys; or both processes died. A vouch then ended the flags.
Now `lately vouch` has every shard count its blocklist's values by cutoff, and by whether their search has ended. That needs no key. It refuses, and prints the cutoffs, until the shards agree, as they do after a repeat.
If a blocklist has evicted values of that time, nothing can show that, and the vouch needs `--accept-partial-erasures`.

An erasure that reached no shard is lost, like any of the last writes.

**Not chosen.** `lately erase` could wait for the standby, but would then fail whenever the standby or the archive is down. A search by hash alone can't write the note that keeps the key out of later imports.

**Test.** `TestAPromotionWithoutTheArchiveOrAFollowerFinishesAnErasure` and `TestAVouchWaitsFor...` in `internal/proof/e2e`. `TestAPartialErasureShowsWhereverTheShardsLogsEnd` in `internal/tools/backfill` cuts three shards' logs in every combination.
`TestAFollowerKeepsAnErasedKeyOnlyUntilEveryShardIsPastItsErasure` and `TestAPromotedShardCountsTheErasuresWhoseKeysItCouldNotKeep` in `internal/engine`.

**Cost.** A standby stores an erased key until its slowest shard has the erasure. The vouch also waits for an erasure that had failed in the first region, and for one that runs in the first two minutes after the promotion.
[Later changes](../finding-partial-erasures.md) have left imports out of the counts, and extended the test to restores and recoveries.
