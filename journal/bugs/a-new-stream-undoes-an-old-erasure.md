# A new stream can undo an erasure from before version 5

State: fixed

Found by a review of the code, in release de77b3aa.

**How it showed.** A new stream's backlog could put such a key back into other entities, if the blocklists had evicted it before the upgrade.

**Cause.** Those rules didn't record evictions, so the consumer had no time to compare its start with.

**Fix.** A shard that has such erasures reports them all as evicted, and the consumer refuses a new stream that starts earlier. A list's size can't show that nothing was evicted, since a whole batch of one time leaves at once. The shard doesn't reject the events itself, as that would lose the backlog of an established stream.

**Test.** `TestANewStreamMustStartAfterErasuresOfEarlierRules` in `internal/engine`.

**Cost.** Such a backlog must be imported, even if nothing was evicted.
