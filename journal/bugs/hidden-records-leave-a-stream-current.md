# A stream looks current while its broker hides acknowledged records

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** With `acks=1` and fewer replicas in sync than the minimum, a card had 1 of 51 for 75 seconds, complete, with a lag of under a second.

**Cause.** Such a leader takes records and holds its high watermark, which the consumer took for the end.

**Fix.** The end is that of the leader's log, also for fills and retirements. And a second broker must confirm the leader, since a consumer may be cut off together with a deposed one. [The design](../what-a-broker-proves.md) has the alternatives.

**Cost.** Each consumer makes one more request a second to each leader, and up to three for metadata.

**Test.** `TestRealBrokersHideNoAcknowledgedRecordFromTheLagOrARetirement` and `TestALeadersWordAloneDoesNotMakeAStreamCurrent`.
