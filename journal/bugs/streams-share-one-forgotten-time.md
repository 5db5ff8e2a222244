# All streams shared one "forgotten" time

State: fixed

**Found by** an independent tester of streams, in two forms.

1. A second topic followed the advice to give `--disjoint`. Its history became dead letters, and the first topic's right answers became incomplete.
2. A topic that was retired under the second release, beside another stream, counted twice when it was read again with `--disjoint`.

**Cause.** `--disjoint` proves nothing for times at which a stream may repeat itself. That time was one number for all streams, which the first had raised. And the move to rules 3
assumed a retirement only if no stream was left.

**Fix.** From rules 4 each stream has its own time. It starts at the last retirement before the stream, and rises only when IDs that were added since then are forgotten. So retiring
one stream no longer harms another that is behind. The move to rules 4 counts as a retirement for later streams, if the shard has ever had one.

Dropping the test would count a producer's resend twice.

**Tests.** `TestOneStreamsHistoryDoesNotVoidAnothersDisjoint` and `TestAStreamThatWasRetiredUnderOldRulesCountsOnce` (`internal/tools/backfill`).

**Cost.** Two numbers for each stream in a snapshot. On a cluster that had streams, a later one can't use `--disjoint` for times before the upgrade. It learns that only at the first
such record, where it stops or writes a flagged dead letter.
