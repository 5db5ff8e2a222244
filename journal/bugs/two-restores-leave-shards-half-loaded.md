# Two restores at once leave shards half loaded

State: fixed

Found by a code review.

**How it showed.** An operator took a running restore for interrupted, and ran it again. The cluster opened with shards that never answered, and was called healthy.

**Cause.** The second run emptied shards that the first had loaded, and the first then opened the cluster.

**Fix.** The restore begins with `RestoreResume`, which leaves a loading or loaded shard as it is, and pages that a shard has are duplicates. So two runs do the same work, and neither undoes the other's.
A run ends every shard's restore once more before it opens the cluster, which fails for one that isn't loaded. Since shards keep what they have, a rerun must be of the same backup: the
new cluster's ID ends with six bytes that name it, and another backup is refused. The slower run may still fail when the faster opens the cluster.

**Test.** `TestASecondRestoreLeavesALoadedShardLoaded`.
