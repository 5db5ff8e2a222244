# Two damaged copies outrun the good one

State: open

Found by a review of the code.

**How it showed.** One copy is down while the data files of both others are damaged. They go on saving, and trim their logs. When the good copy returns, it can get neither their entries nor their files. Once an entry needs a damaged page, the shard stops until an operator accepts a loss.

**Cause.** A node's shards share one log, which is trimmed whatever a silent copy lacks. A checkpoint travels only with all of its data files.

**Fix.** None yet. Keeping the log for a silent copy would fill the disk, and stop the node's other shards. The cure is to repair a copy file by file, and to rebuild a range from the good copy's older file where the updates since are still in memory. That is not built.

**Test.** `TestKnownTwoDamagedCopiesLeaveTheGoodOneBehind` in the simulator.
