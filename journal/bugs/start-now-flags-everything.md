# `--start now` flags every entity beside an emptied partition

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** Retention had emptied one idle partition two days earlier. All answers were incomplete until a repair, and every harmless payment got an alert.

**Cause.** With no earlier record left, nothing showed that the deleted ones were from before the start, so the stream marked a loss.

**Fix.** For `now`, the stream is dated after its offsets were listed, when all that was deleted had come. It still reads from the moment of the command, since the manual's example produces at once.

**Cost.** None measured.

**Test.** `TestAStreamMovesBesideBrokersThatWouldServeIt`.
