# After a slow restore, early windows are complete

State: fixed

Found by a code review.

**How it showed.** One shard took 90 s to load. The others then answered 0, complete, for windows in which the old cluster had still saved events.

**Cause.** A shard's gap ended a minute after its own load, and the cluster opens only when all are loaded.

**Fix.** From rules 4, a repeated `RestoreEnd` extends the gap. The restore sends one to every shard, and must open the cluster within 30 s of that or fail.

**Test.** `TestARestoresGapLastsUntilItsLastEnd`.
