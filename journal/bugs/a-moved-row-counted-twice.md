# A row that moved to another partition of its table counted twice

State: partly fixed; [what remains](records-that-are-misread-with-no-flag.md)

**Found by** an independent tester, with a real connector, in release 1bcdac62.

**How it showed.** The ID was the primary key, `id` and `is_open`, and the table was partitioned by `is_open`. An update of that column made a payment of 100 sum to 200, trusted.

**Cause.** Debezium sends such an update as a plain delete and an insert, with no header. The first fix paired them by their transaction, but only within one partition of the topic, and their keys differ.

| Option | Verdict |
| --- | --- |
| Doubt every delete of a row with such an ID | A nightly purge would flag all entities, since a delete may have only the primary key. |
| Pair the two in the consumer's memory | They may reach different consumers, and a backlog's partitions can be hours apart. |
| Search the other partitions at each delete | The insert may not have been sent yet. To wait and then read the whole topic would hold up every stream that has deletes. |
| **Doubt the first insert of a row that is soon deleted** | Chosen. It is in the delete's own partition, and names the entities. |

**Fix.** `consume/movedrows.go`. From its first such delete on, a partition remembers the keys of its last 6 to 12 minutes. A delete of one of those flags the entities of that row's insert as `moved row`.
An older row needs nothing: by the row's own time its second insert is late, so it is a dead letter, and flagged. Topics of one partition, and keys of one column, are as before.

**Cost.** A true delete within 6 minutes of its insert flags that row's entities, until `--absent __lsn`. At its first delete after an assignment, a partition reads its last 6 minutes again without decoding them, which holds it up. That was not timed.
The flag comes when the delete is read, which may be a moment after the second insert has counted.

**Tests.** `TestARowThatMovesToAnotherPartitionOfTheTopicIsFlagged` and `TestAnOldRowThatMovesIsLateAndSoCountsOnce` in `internal/tools/backfill`.
