# A replay saved what a stream had rejected as too early

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** An event was stamped 2 minutes after it reached Kafka, and read a minute later. The stream made it a dead letter, and answered 5, incomplete. A replay with `--sent kafka_time` said 75, complete.

**Cause.** The replay judged only lateness by `--sent`. Nor did it mark the entities of any dead letter.

**Fix.** It judges both bounds, and applies the command by which a consumer marks a rejected record's entities.

**Test.** `TestAStreamsDeadLetterCountsForNothingAndFlagsItsEntity` in `internal/tools/replay`.
