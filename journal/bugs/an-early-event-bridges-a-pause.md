# An event that is stamped ahead bridges a pause of over `keep`

State: partly fixed, for a `keep` under an hour

Found by a review of the code, in release 1bcdac62, and shown by an independent tester.

**How it showed.** With `keep: 10s`, a member was seen twice, 25 s apart by the events' times, and the second came at once from a fast clock. Its first sighting was the earlier one, complete. Sent on time, the same events gave the later.

**Cause.** A sighting continued any run that was live by the shard's clock, whatever its own time.

| Option | Verdict |
| --- | --- |
| Begin a new run, and move the old one to the member's second row, as after a real pause | That row is hidden only because it has expired. This one is live, and would count as another member. |
| Begin a new run, and drop the old one | An event that comes on time may then close the pause, and the first sighting would be too late, unflagged. |
| Also leave the set's overflow mark | It flags the set's size, and the first sightings of all its members. |
| Also leave a note for the member, as a repair does | Notes never expire, so one fast clock would take memory without bound. |
| **Join the runs, and let the row say that it is in doubt** | Chosen. |

**Fix.** From rules 8 on, such a row holds its first sighting in seconds, which no event's milliseconds can be. That member's first sighting is incomplete until its run ends.

**What stays.** A set with a `keep` of an hour or more still joins the two unflagged, if the pause is over `keep` by less than the event is ahead, which is at most a minute. Such a set may be on disk, where copies replay deferred updates at different moments,
and an era doesn't record its rules. Two copies could then disagree across the upgrade. `TestKnownAnEarlyEventBridgesAPauseInASetThatKeepsAnHour` shows it.

**Test.** `TestFirstSightingsBesideAFastClockAreRightOrIncomplete` and `TestTheDoubtOfABridgedPauseEndsWithItsRun` in `internal/engine`. Both failed without the fix.

**Cost.** Two comparisons for each sighting of a live member.
