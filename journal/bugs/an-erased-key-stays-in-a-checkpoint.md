# An erased key stayed in a checkpoint, and went into later backups

State: fixed

**Found by** two independent testers, and a review of the journal.

**How it showed.**

- With `store: disk`, 40 of 40 erased keys were in a backup that was taken after the erasure, and in the checkpoints after four times `--erase-within`.
- After one failed removal of an old checkpoint, its file kept an erased key until the next restart.
- A node with over 100 GB of data files could not keep the default hour.

**Cause.**

- An erased entity leaves an empty record with its key, until a merge evicts it. A checkpoint passed for purged by a count of *replaced files*. A shard's first merge replaces none, and a later one replaces its file before it has evicted.
- The node forgot a file when it tried to remove it, whether or not that worked. Data files, files of IDs, drafts and the log's free files had the same fault.
- Purges began at a tick of half of `--erase-within`, whatever the size of the data, and their merges shared half a core with all other bulk work.

**Fix.**

- The shard says up to which generation it is purged, from the state that it stores anyway, and a checkpoint notes that at its cut. A copy that is loaded or fetched with an unpurged erasure purges at once.
- A scrub lists the directories, and deletes every file that nothing holds. The start-up uses the same code.
- A purge begins by its erasure's stamp, the sooner the more data the node has, and runs at full speed if the usual pace would be late. At the measured 300 MB/s, that makes about 700 GB in an hour; we have not run that size.
  A disk that is too slow for its data raises `LatelyErasureOverdue`.

Keeping a failed removal in its queue was the first idea. It would have needed six queues, and still missed a draft whose creation fails half-way.

**Test.** `TestACheckpointAtAnyStepOfAPurgePassesForPurgedOnlyWithoutTheKey`, `TestAPurgeIsDueByItsErasuresTimeAndAtOnceAfterARestart` and `TestScrubDeletesTheFilesThatOneErrorHasLeft` (`internal/store`).
`TestANodeWithMoreDataPurgesSoonerAndThenFaster` (`internal/eventloop`).

**Cost.** After an erasure, a node with over 60 GB of data files for each hour of `--erase-within` gives merges a whole core, and its reads from disk slow down meanwhile.
