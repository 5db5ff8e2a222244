# A table was called complete without a whole load

State: fixed

Independent testers found it in release 1bcdac62. A blocklist then gave stale rows or none, trusted. There were five ways:

| What ended the flag | Why that proved nothing |
| --- | --- |
| Any repair of the minute in which a stream had skipped a delete. The status even printed it. | No export of events has a tombstone, and a repair removes no row. |
| The vouch and the repair after a shard was recovered empty. | The shard had forgotten that the table was ever loaded. 7 to 22 of 100 blocked cards were missing. |
| A fill from files with none of the table's columns. | Tables were exempt from the test of columns. |
| An added table's first load without `--replace`. | A late block had set a row that an unblock from before the table had deleted. |
| The beginning of a load after an interrupted one. | Its keys were trusted again for up to 1.5 s before it reached them. |

**Cause.** Each cure ended every gap of its period unless some code remembered to except it, and tables came after the cures.

**Fix.** A note of a stream's lack that names a table ends only by a load that replaces it, also once the list of notes overflows. The status prints that load.
A vouch is refused while a shard that waits for it lacks a load which another shard has had. Fills, top-ups and repairs that would end a table's gap need its columns.
The load that completes an added table needs `--replace`. An interruption stays flagged until a load has ended. [The design](../cures-and-histories.md) has the reasons.

**A wrong turn.** The first version replaced the table whenever *some* shard awaited its first load. After a recovery of that one shard, a load of a few changed rows would then have
emptied all the others. The second still implied `--replace`, and a tester saw one loaded row empty a table that a fill had completed. So it is never implied, and not asked of a complete table
(`TestAFewRowsDoNotStandInForAFirstLoadThatAShardHasLost`, `TestALoadOfOneRowKeepsTheOthersOfATableThatAFillHasCompleted`).

**Cost.** A table that was never loaded needs a load once its stream has lacked a value, where a repair sufficed. Files of one kind of event may need `--absent` for a table's fields.

**Tests.** `TestATablesGapEndsOnlyByItsOwnCures` gives each gap each cure. `TestNoVouchHidesALoadThatOneShardHasLost`, `TestFilesWithoutATablesColumnsEndNoneOfItsGaps`,
`TestTheLoadThatCompletesAnAddedTableRemovesItsStaleRows` and `TestALoadKeepsTheFlagOfAnInterruptedOneUntilItEnds` have the other ways.
