# In a backlog, one producer's fast clock harms the others

State: partly fixed

**Found by** a code review, and then shown on a cluster by an independent tester.

**How it showed.** While the consumer was down, a producer whose clock was 12 minutes fast sent 8,192 records. Twenty timely records of another producer followed. They became
dead letters, and their card answered 0, complete. The stream's lag was also 11 minutes too low.

**Cause.** In a backlog nothing but the records' timestamps says how far a partition has come, and without `LogAppendTime` those are the producers' own. That one clock decides
lateness, gives the lag, and paces the expiry of IDs.

**Fixed: the short answers.** Timestamps never move the clock to within 5 minutes of the present, so a reading that is older than that is unproved. A record that only such a
clock makes late is marked as missing for its entities, and so is one that a shard rejects as late after the consumer has passed it. The letters remain, and an import ends the flag.

**Open: the lag.** It needs a second clock for each shard, which only watermarks move. That was not built, for lack of time. For a new stream no bound is known at all,
since even its first record's timestamp may be ahead. Ignoring producers' timestamps altogether was rejected: IDs would then be held until the stream had caught up, and a long
backlog would pass their bound.

**Tests.** `TestRecordsThatAnotherProducersClockMakesLateAreFlagged`, and for the open part `TestKnownAFastClockInABacklogHidesNoLag` (`internal/tools/history`).

**Cost.** A truly late record in a backlog is flagged too, until it is imported.

**Test.** `TestKnownAFastClockInABacklogHidesNoLag` in `internal/tools/history`.
