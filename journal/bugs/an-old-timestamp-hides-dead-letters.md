# A record's old timestamp hides its dead letter

State: fixed

Found by an independent tester.

**How it showed.** A producer's events had the right time, but its records were stamped in seconds, with -1, or with an input record's earlier time. All 200 became dead letters as `too_early`, and the count was 0, trusted.

**Cause.** When a record's two times disagreed, its mark went by the timestamp alone. A mark in 1970 reaches no window.

**Fix.** Either time may be the wrong one, so the mark covers both. A timestamp that is no time, or lies before all windows and far behind its partition, gives way to the period in which the record can have arrived.

**Test.** `TestADeadLetterIsFlaggedThoughItsRecordsTimestampIsOld` in `internal/tools/backfill`.

**Cost.** If a backlog has an event whose producer's clock was fast, its mark lasts longer by that much.
