# An old row that moves to another partition counts twice, if its time is the log's

State: open

**Found by** the author of [the fix for recent rows](a-moved-row-counted-twice.md).

**How it shows.** An update moves a row to another partition of its table, over 6 minutes after its insert, and that column is in the ID. The event's time is `source.ts_ms`, or a column that the update sets.
The delete and the new insert reach different partitions of the topic. The payment counts twice, trusted.

**Cause.** The second insert is on time, and the delete looks like that of a purge.

**Fix.** The options are on the other page. None tells this delete from a purge without a search of the other partitions.

**Test.** `TestKnownAnOldRowThatMovesCountsTwiceIfItsTimeIsTheLogs`.
