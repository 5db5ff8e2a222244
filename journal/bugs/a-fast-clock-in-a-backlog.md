# In a backlog, one producer's fast clock harms the others

State: fixed

**Found by** a code review, and then shown on a cluster by an independent tester.

**How it showed.** While the consumer was down, a producer whose clock was 12 minutes fast sent 8,192 records. Twenty timely records of another producer followed. They became
dead letters, and their card answered 0, complete. The stream's lag was also 11 minutes too low.

**Cause.** In a backlog nothing but the records' timestamps says how far a partition has come, and without `LogAppendTime` those are the producers' own. That one clock decides
lateness, gives the lag, and paces the expiry of IDs.

**Fix: the short answers.** Timestamps never move the clock to within 5 minutes of the present, so a reading that is older than that is unproved. A record that only such a
clock makes late is marked as missing for its entities, and so is one that a shard rejects as late after the consumer has passed it. The letters remain, and an import ends the flag.

**Fix: the lag.** By the same rule a shard knows that a reading within 4 minutes of its own clock comes from the brokers' offsets. It keeps the last such reading, and answers give the lag from that.
For a new stream no bound is known, since even its first record's timestamp may be ahead, so its lag is the longest `keep` until it is current. A restore's gap closes by the proved reading too.
Ignoring producers' timestamps altogether was rejected: IDs would then be held until the stream had caught up, and a long backlog would pass their bound.

**Tests.** `TestRecordsThatAnotherProducersClockMakesLateAreFlagged` and `TestAFastClockInABacklogHidesNoLag` (`internal/tools/backfill`).

**Cost.** A truly late record in a backlog is flagged too, until it is imported. An answer's lag doesn't fall during a catch-up, also with `LogAppendTime`, and keeps growing while a stream stays over
4 minutes behind. `lately status` and the metric still give the estimate. Rules 4: a time in a shard's snapshot.
