# A top-up doubles a lost retry if its gap is marked late

State: open

**Found by** a review of the code, in release 1bcdac62. It has been shown on real shards with a made-up log, and not on real processes.

**How it shows.** An event is sent again with a new time, just before its ID is forgotten, and that retry is lost with its holders. If the new primary marks the loss over two minutes after its first entry,
a top-up whose row has the retry's time counts the event twice, trusted.

**Cause.** `awaitMark` holds IDs for two minutes, and not until the mark. `knowsIDsOf` asks only for the IDs of the gap's own times, and not for those of earlier tries.

**Fix.** None has been tried. Hold the IDs until the mark, or a note that the shard is settled, and rule the top-up out if any go meanwhile.

**Test.** `TestKnownATopUpDoublesALostRetryWhoseGapIsMarkedLate`.
