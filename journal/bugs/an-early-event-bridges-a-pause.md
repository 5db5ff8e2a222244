# An event that is stamped ahead bridges a pause of over `keep`

State: fixed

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

**Sets on disk.** The first fix left out every `keep` of an hour or more. Such a set may be on disk, where copies replay a deferred update at different moments, some before the upgrade and some after it, so they could have disagreed.
Beginning an era at the upgrade would have needed a new field in each era's record. A deferred update's stamp had a spare bit, which now says that rules 8 deferred it. A copy replays any other by rules 7.

**Test.** `TestFirstSightingsBesideAFastClockAreRightOrIncomplete` and `TestTheDoubtOfABridgedPauseEndsWithItsRun` in `internal/engine`. Both failed without the fix. `TestCopiesAgreeOnABridgedPauseWheneverTheyReplayIt` has the long `keep`, in memory and on disk, across the upgrade.

**Cost.** Two comparisons for each sighting of a live member.
