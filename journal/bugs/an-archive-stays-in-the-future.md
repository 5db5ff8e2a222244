# After wrong clocks are set right, the archive stays in the future

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** All clocks ran 20 minutes ahead, were set right, and `lately recover` reset the shards. A restore to a later moment had 40 of 80 events. A standby stalled after a restart of the source, and segments outlasted the retention.

**Cause.** A restore stopped at the first stamp past its time, though a rewind followed. Segments' names never fell while a node ran, and fell behind the readers' place after a restart. Pruning goes by names. The archive's age went by a time that never fell either.

**Fix.** A rewind counts as a gap, so a checkpoint follows it. A node whose folder has names from the future goes on in a new one. Pruning also deletes the checkpoints and segments that a shard's base supersedes by position. Nodes forget progress times that lie in the future.

Letting names go on rising would have kept every new segment until the wrong time came, which may be years.

**Test.** `TestTheArchiveGoesOnAfterClocksWereSetBack` in `internal/archive/ship`.

**Cost.** Until those folders are gone, pruning reads up to an hour of segments. A restore across the rewind warns that it may lack erasures.
