# A deposed primary's schema entry overtakes pending events

State: fixed

Found by an independent tester, by reading, and shown in the simulator. It was never released.

**How it shows.** A `pending` event is marked as missing, and isn't saved, after one pause and the end of two processes:

1. n1 logs a new schema, and pauses before the entry has left.
2. n2 is elected and [serves at once](../electing-at-once.md#the-election), under the old schema. n3 holds a check's event, which is `pending`. n2's own entries are still on their way.
3. n2 dies with the event's sender. n1 wakes, has the longest log, and wins.
4. n1 logs n3's tail behind the schema, so the shard refuses the event.

**Cause.** A schema may change only behind every batch that was confirmed without it. A new primary used to ensure that by committing an entry first, which ends the chances of all older ones.
One that serves at once doesn't, and its tail travels in datagrams, apart from its log.

**Fix.** Until an elected primary has committed, a secondary holds its batches only if its log has an entry of that epoch. It then votes for no older log. That entry leaves ahead of the first batch, and needs no fsync, so no check normally waits.
A planned successor is exempt, since its predecessor's log is no longer than its own.

**What remains.** If that secondary's process also dies before the entry is written, the event is marked as before. That takes the pause at the schema's entry and three deaths, two of them within one fsync of the election.
A region's [seal](../a-sealed-switch.md) is logged like a schema, and a sealed shard takes no mark, so by reading the same coincidence at a seal would lose the event without one.
Waiting for the fsync would undo what serving at once gains, which is about 4 ms of 25.
If the overtaking entry were a region's seal, the standby would lack the event with no mark. So in a cluster that has a standby, an elected primary commits before it serves (`TestBesideAStandbyAnElectedPrimaryCommitsBeforeItServes`). That goes by the winner's own map, so it misses a node that has yet to hear of the standby.

**Test.** `TestAnEarlyWinnersPendingEventsOutliveItsPredecessorsUncommittedSchema`, in `internal/proof/sim`.
