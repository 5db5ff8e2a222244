# A mirror counts a duplicate again if its time is later than the first try's

State: fixed

Found by an independent tester.

**How it showed.** Five payments were resent 9 minutes later with new times. The count was 5 before a move, and 10 after it, complete.

**Cause.** The ID ages from the first try, but the shard judges by the record's own time whether it may be forgotten.

**Fix.** Each shard keeps the time of a stream's newest duplicate. After a move, an event up to that time that it doesn't recognise is saved, and marks its entity. The right value would need every ID kept for 11 more minutes, or renewed at each duplicate. Either about doubles the memory for IDs where checks and a stream bring the same events, for a move that may never come.

**Test.** `TestADuplicateWithALaterTimeIsFlaggedIfAMirrorBringsItAgain`.

**Cost.** 24 bytes for each stream and shard, in a new section under rules 6. Unread records that are older than that duplicate are flagged too.
