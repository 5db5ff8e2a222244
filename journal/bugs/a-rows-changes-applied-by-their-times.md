# A row's changes applied by their times, and not by the database's log

State: fixed

**Found by** independent testers in release 1bcdac62, beside PostgreSQL and Debezium.

| How it showed, each time trusted | Cause | Fix |
| --- | --- | --- |
| A delete and an insert in one transaction unblocked 59 of 200 cards. | Both have the commit's time, and a serial key put them in two partitions. | A record past partition 0 must have the table's key as its own, or it refuses a new stream and flags its row. |
| 48 to 185 of 20,000 rows stayed as a snapshot had them. | A snapshot's row is stamped after it was read. | The consumer raises a change's time to that of the last one of its key, so the partition's order decides. |
| A later update with an earlier `now()` lost, and so did a delete against a load. | The manual allowed the time from the row. | A table that follows updates or deletes needs the log's time. |
| The flag of a skipped change didn't reach a loaded row. | It was dated by the row's old time. | It reaches the record's timestamp. |
| A load undid a block and an unblock. | A commit is stamped before it is visible, and a standby had paused. | Beside a stream, a load takes its snapshot to be up to a minute older. The recipe asks the database for an exact time. |

**Cost.** A row's time may be a little later than its change's, and a loaded row's a minute earlier than `--as-of`. A consumer that takes a partition over reads 1,000 records again, and keeps 32 KiB for it.
If the stream has silently missed a change, a load removes the stale row only once its last change is a minute old.

**Tests.** `TestARowsChangesApplyInTheOrderOfTheLog`, `TestAChangeWithItsRowsOldTimeFlagsALoadedRow`, `TestALateChangeFlagsItsRowUntilALoad`, `TestALoadUndoesNoChangeThatItsExportCouldNotSeeYet` and `TestWhatATableNeedsOfARecord`.

**What remains.** A load whose `--as-of` is only the start of its export can still undo a commit that stayed unseen for over a minute, or since before the end of a gap that the load closes.
