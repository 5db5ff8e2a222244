# A rewind left tables and refunds wrong and trusted

State: fixed

An independent tester found it in release 1bcdac62. After clocks had been ahead and `lately recover` had set the shards back:

- The printed repair ended the flag of a counter with `at`, which had dropped a refund. The card had spent 1,000 where 600 was right.
- After an error of under a minute, a load or a block succeeded and changed nothing.
- A killed load no longer counted as interrupted.
- A second, smaller rewind ended the flag of rows from the future.

**Cause.** A rewind flags what the wrong stamp had expired, by event time. A counter with `at` drops an event by the time that it carries, so the lost events lay after the gap.
A load's time got the minute that an event may be early by. The time of a load's last sign of life stayed in the future. And each rewind clamped every gap to the present.

**Fix.** The counter notes how far repairs must reach, which is past the newest event from before the rewind, and the status prints that period. Only the windows that reach the dropped buckets are flagged.
Any load from after the new stamp flags its table, even one that never ended, and the command refuses to load beneath it. A rewind gives up an unfinished load, and leaves a table's earlier gap alone.
The status lists such tables with the load that ends their gap.

**Considered and dropped.** Moving the gap's end up to the newest event needs no new state. But it opens the object to a fill of times whose events it holds already, which would count twice.
Storing the events of expired buckets would let a stream of old refunds use up the counter's groups.

**Cost.** Three bytes for each object in a checkpoint. If events were stamped in the future too, that counter's longest windows stay flagged until their time has come or the dropped buckets have expired.

**Tests.** `TestARepairAfterARewindMustReachTheRefundsThatWereDropped`, `TestATablesGapEndsOnlyByItsOwnCures`, `TestARewindKeepsAKilledLoadsFlag`,
`TestARewindFlagsTheRowsOfAnInterruptedLoadFromTheFuture` and `TestALoadIsRefusedWhileRowsFromTheFutureOutrankIt`.
