# A node drops log once it has over 8 MiB to archive

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** After an outage of 2 s, or in an import of wide rows, about 10 of 24 shards got a gap for good. A restore to that moment had 27,240 of 48,000 events, and one to before it brought back 8 of 20 erased cards.

**Cause.** `collect` shares one segment's room among the shards. For a shard that got none, `tail.read` stopped before its first chunk and left the stretch at the tail's end. The shipper took that for sent, and trimmed the entries. No test had a backlog of more than a few kilobytes.

**Fix.** A stretch with no room ends where the shard's unsent entries begin. Three neighbours were mended with it. A node starts a segment as soon as it has 8 MiB, so a fast import doesn't fill the tails between two turns. It drops the tail of a shard that has moved away, which used up the budget for good. An entry too large for a follower to replay counts as a gap, so a checkpoint follows at once.

**Test.** `TestABacklogOfSeveralSegmentsLeavesNoGap` in `internal/archive/ship`, which failed before. `TestARestoreGivesWhatTheClusterHeldOrSaysWhatItLacks` draws backlogs among all other faults.
Three real nodes also archived 2.2 GB to SeaweedFS in 72 s, through 20 imports beside live events, an outage of 2 s and a kill. A promotion had all 2,253,600 events, and a restore to the middle had exactly its 1,129,500.
That restore reported a later gap, presumably from the kill, so secondaries now trim their tails four times as often while those fill up.

**Cost.** None. Archives that were written before may have such gaps, which `lately restore --check --as-of` lists.
