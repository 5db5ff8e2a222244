# An outage of tiered storage stops a current stream

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** After any new assignment the consumer read nothing, and started again every 4 seconds, though new records could be read at once.

**Cause.** Each assignment asked for the time of the oldest record, which was remote, and took the failure for the partition's.

**Fix.** Only a new stream, a move, a fill that may have expired and a loss ask for that time. A loss does without it.

**Cost.** A loss during such an outage is flagged up to the present.

**Test.** `TestAStreamMovesBesideBrokersThatWouldServeIt`.
