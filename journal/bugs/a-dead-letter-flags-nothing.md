# A dead letter flags nothing if it reuses an ID, or has an overlong value

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A late or early record with the ID of another of its card's events left the spend at 5 of 75, complete. An invalid record with 1,100 bytes in a number left the objects that test that number complete.

**Cause.** A shard passes over a mark whose ID it has, since a correction may have come first. And the test of an object's `where` took the overlong value for one that fails.

**Fix.** Where the consumer finds the ID held with other values, by the shard or by an earlier record that is still queued, the mark has no ID. An overlong or underivable value is unknown wherever the reader asks whether an object may take a record, so also for a valid record that lacks its key.
An invalid record that reuses an ID still flags nothing: it looks just like one whose correction came first.

**Cost.** A late record whose correction came first, with another fingerprint, now flags its entities until a repair.

**Test.** `TestEveryDeadLetterFlagsWhatLacksIt`.
