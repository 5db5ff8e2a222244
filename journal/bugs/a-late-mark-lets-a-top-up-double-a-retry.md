# A top-up doubles a lost retry if its gap is marked late

State: fixed

**Found by** a review of the code, in release 1bcdac62. It has been shown on real shards with a made-up log, and not on real processes.

**How it showed.** An event was sent again with a new time, just before its ID was forgotten, and that retry was lost with its holders. If the new primary marked the loss over two minutes after its first entry,
a top-up whose row had the retry's time counted the event twice, trusted.

**Cause.** A timer ended the hold of the IDs. And a top-up asked only whether the IDs of the gap's own times were there, and not those of earlier tries.
So any other end of a hold did the same: a shortage of memory, which drops the oldest IDs first, and the hour's limit, if `remember_ids` is longer than that.

**Fix.** From rules 8 on, a shard that has had pending events holds its IDs until the mark, or until the note that it is settled, which a primary logs each minute. Whatever ends a hold early also rules out the top-up of its gaps, and the repair is printed.

Asking for all IDs from `remember_ids` before the gap on would need no state, and would refuse every top-up. A gap begins five minutes before its loss, so some of those IDs have rightly expired by then.
Shards with no pending events keep the two minutes, since they may get the new primary's note and never the other.

**Cost.** With a `remember_ids` of hours, a busy shard used to take a top-up after the deadline that the status prints, and no longer does. While a primary has debts it logs no such note, so IDs may stay for up to an hour after a failover, or until memory is short.

**Tests.** `TestATopUpKnowsALostRetryWhoseGapIsMarkedLate`, `TestNoTopUpFollowsTheEndOfAHold`, and `TestIDsExpireOnceANewPrimaryHasRuledOutALoss` for a healthy failover.
