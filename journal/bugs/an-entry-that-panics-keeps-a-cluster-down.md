# An entry that panicked killed each copy again at every start

State: fixed

**Found by** a review of the code, in release 1bcdac62, with a planted panic. One event killed two of three nodes, both died again at their next start, and the trace named no shard.

**Cause.** Nothing recovered from such a panic, rightly, since the shard is half changed. But nothing remembered it either.

**Fix.** An applier that panics first logs the shards and entries that it had, and notes them in the data directory. It works on several shards at once, so it can't know more. The next process applies those entries one at a time.
If one panics again, later processes of that build refuse it. The copy then stops as if its log were unreadable, and takes a peer's checkpoint if one is past the entry. The node serves its other shards, and the status says what to do.
Another build tries the entry again.

**Tests.** `TestAnEntryThatPanicsTwiceIsRefusedUntilAnotherBuildRuns` in `internal/store`, and a case of the status in `internal/cluster/health`.

**Cost.** One deferred call for each run of tasks. While every copy of a shard is stopped, its entries keep the nodes' logs from being trimmed.
