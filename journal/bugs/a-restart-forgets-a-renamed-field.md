# A consumer that restarts forgets its evidence of a renamed field

State: open

**Found by** a review of [the limits that no fix can remove](../inherent-limits.md), which promised a flag after at most 10,000 records.

**How it shows.** A stream has had 10,100 records with `amount`, and its producer renames that to `amt`. One consumer reads 6,000 such records and is stopped, and the next reads 6,000 more. The sum is 10,100 of 22,100, and complete.
A consumer that had read them all would have flagged the stream after about 30. By a reading of the code, a later flag begins at the last restart, and so do the times that the log gives for the repair.

**Cause.** The evidence of `WatchForRenames` (`internal/ingest/renames.go`) is in each decoder's memory. A new decoder knows neither the field's earlier rate, so it waits for 10,000 records, nor when the field stopped.

**Why it is not inherent.** The records are no different, and the earlier consumer knew both facts. They could be saved with the stream's position. That was not attempted.

**Test.** `TestKnownARenamedFieldIsNoticedThroughRestarts` in `internal/proof/e2e`.
