# Aborted transactions stall a stream under a quota

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** With 1 MB a second and one aborted record in 500, 30 MB took 140 seconds or more, and the consumer started again 7 times. With no aborts they took 40.

**Cause.** The consumer reads each gap again, to tell an abort from compaction. It gave up after 10 seconds, the broker throttled it for 11, and it then dropped what it had fetched. It also read everything between the first gap and the last.

**Fix.** It waits as long as the broker says that it throttles, and reads only the gaps. The same case took 42 seconds, with no new start.

**Cost.** None measured.

**Test.** `TestAStreamMovesBesideBrokersThatWouldServeIt`.
