# A stream stays with a deposed leader

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** A leader was cut off from the rest of Kafka, but not from clients. The stream stood still, flagged, for all 400 seconds of a run.

**Cause.** The old leader answers fetches with no record and no error, so the group's client had no reason to ask for metadata. The heartbeat's client knew better, and told nobody.

**Fix.** The heartbeat keeps each partition's highest epoch, and has the group's client ask for metadata until it has that too. The tester's burst now counts after 2 seconds.

**Cost.** None measured.

**Test.** `TestAStreamMovesBesideBrokersThatWouldServeIt`.
