# All of a card's payments are late records, and it answers 0

State: fixed

Found by an independent tester.

**How it showed.** Every twelfth record of a topic came 6 minutes late, and all were of one card. It had 0 of 100, trusted.

**Cause.** Only ten late records among 100 were marked, on the argument that a late live event flags nothing either. But a live sender is told of its rejection, and a producer never is.

**Fix.** Every late record marks its own entities, by its ID, so that its import ends the mark. It also notes the values that it lacks, since a late record under a renamed key flagged nothing.
[The tallies are deleted](../a-tally-of-dead-letters.md#why-the-tally-was-deleted).

**Test.** `TestOneLateRecordIsFlaggedForItsEntitiesUntilItIsImported`, `TestOneLateRecordWhoseKeyIsRenamedIsFlagged`, `TestARecordWithNoReadableTimeFlagsAllEarlierWindowsUntilItIsRepaired` and
`TestAnySplitOfATopicGivesTheSameCountsAndFlags` in `internal/tools/backfill`. `TestDeadLettersAmongSkippedRecordsAreFlagged` has it on real processes.

**Cost.** One late record flags its merchant until it is imported. So does a resend that comes after its ID has been forgotten, since nothing shows that it counts already.
