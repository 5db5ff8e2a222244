# A run of records with a placeholder for their time flags nothing

State: fixed

Found by an independent tester.

**How it showed.** A producer began to date its events 2000-01-01. 200 in a row became dead letters, and the log called their entities' windows incomplete. The count was 0, complete.

**Cause.** A late event was marked at its own time, which no window reaches. Invalid records already had a rule for such times, and late ones didn't.

**Fix.** In a run, an event that is older than every window is marked at its record's timestamp.
Another tester then reset the producer's clock, which stamps the records too, and the count was again 0, complete. So if the timestamp is that far behind its partition, the event is marked at the present.

**Test.** `TestARunOfRecordsWithAPlaceholderForTheirTimeIsFlaggedWhenItCame` and `TestARunFromAClockThatWasResetIsFlaggedWhenItCame` in `internal/tools/backfill`.

**Cost.** History that old, if it is sent through a topic by mistake, flags its entities until a repair. Nothing in a record tells it from a clock that was reset.
