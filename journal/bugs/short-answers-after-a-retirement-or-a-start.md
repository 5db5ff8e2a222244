# A retirement, or a start before retention, left short answers complete

State: fixed

**Found by** a code review of how a restore's gap closes, and shown by an independent tester.

**How it showed.** With 60 of 100 records unread, `lately consume retire` printed "retired", the lag went, and the card answered 40, complete. And a stream with `--start`
three hours back, of which retention had deleted two, answered 60 of 180, complete.

**Cause.** Neither path added a loss.

**Fix for the retirement.** The shards can't tell whether records are unread, since the lag of a stopped consumer grows either way. So the command asks the brokers, and refuses
if a record is unread or if it has no `--brokers`. `--abandon` goes ahead, marks the time since the last read as lost, and prints the repair. Marking every retirement was
rejected: the documented way to replace a topic would then leave every window incomplete until a repair.

**Fix for the start.** If no record from before `--start` is left in a partition, the last deleted one may be from after it. The stream then begins at that record, and the
usual path for deleted records logs and marks the period. A partition whose records had all expired before the start is marked too, as nothing tells the two apart.

**Tests.** `TestAStreamIsRetiredOnlyIfReadToItsEndOrAbandoned` and `TestAStartThatRetentionHasPassedIsFlagged` (`internal/tools/backfill`), and on real processes
`TestAStreamCatchesUpOnADayAndIgnoresARewind`.

**Cost.** `retire` needs the brokers' flags, or `--abandon`.
