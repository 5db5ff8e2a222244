# A deposed primary's schema entry overtakes pending events

State: fixed

Found by an independent tester, by reading, and shown in the simulator. It was never released.

**How it showed.** A `pending` event was marked as missing, and wasn't saved, after one pause and the end of two processes:

1. n1 logs a new schema, and pauses before the entry has left.
2. n2 is elected and serves at once, under the old schema. n3 holds a check's event, which is `pending`. n2's own entries are still on their way.
3. n2 dies with the event's sender. n1 wakes, has the longest log, and wins.
4. n1 logs n3's tail behind the schema, so the shard refuses the event.

A region's [seal](../a-sealed-switch.md) is logged like a schema, and a sealed shard takes no mark, so there the standby would have lacked the event with no flag.

**Cause.** A schema may change only behind every batch that was confirmed without it. A new primary ensures that by committing an entry first, which ends the chances of all older ones.
One that served at once didn't, and its tail travels in datagrams, apart from its log.

**Fix.** An elected primary commits before it serves, which [costs 4 ms of a failover](../electing-at-once.md#serving-at-once-was-taken-out). A planned successor still serves at once, since its predecessor's log is no longer than its own.

**Two patches that fell short.** First a secondary held a winner's batches only if its log had an entry of that epoch. If its process died before that entry was written, it voted for the older log after all.
Then a winner committed first if its map showed a standby, which missed a node that had yet to hear of one. Both are deleted.

**Tests.** `TestAWinnersPendingEventsOutliveItsPredecessorsUncommittedSchema` and `TestAnElectedPrimaryCommitsBeforeItServes`, in `internal/proof/sim`.
