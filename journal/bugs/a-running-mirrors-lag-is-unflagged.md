# A running mirror's own lag is not flagged

State: open

Found by a review of the code.

**How it shows.** A stream reads a mirror while producers still write to the first topic, and the mirroring stalls for 3 minutes. Answers lack the delayed events and are complete, and `stream_lag_ms` stays low. The events count once they arrive, unless they are late by then.

**Cause.** A consumer that has read to the ends of its partitions reports that the stream has reached the present. A mirror that lags looks like a topic that has fallen quiet.

**Fix.** None was tried yet. Take a mirrored stream's time from heartbeats that pass through the mirroring, in each partition. The newest record's time needs no heartbeats, but would flag every quiet topic.

**Test.** `TestKnownARunningMirrorsLagIsUnflagged` in `internal/tools/backfill`, with an imitation of the mirror.
