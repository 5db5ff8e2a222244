# The unread rows of a connector's backlog lie outside the marked period

State: fixed

Found by an independent tester. Release 18b4357 has it too, and flags nothing.

**Steps.** Run a consumer with the manual's mapping for Canal and `--dead-letter`, until it is current. Produce 30 `INSERT` records of 3 rows each for one card, whose `es` is from 60 to 30 minutes ago, as Canal does after
an hour's outage. Ask for the card's count with `"window": "40m", "ago": "25m"`.

**Expected.** 90, or an incomplete answer, and a logged period that covers the rows.

**Seen,** in 3 of 3 runs. 0, and complete. The error's period begins only 10 minutes ago, so it has none of the rows, and a repair of it would end the flag of longer windows without bringing them. The letters say `invalid`, so
the runbook's search for `too_late` misses them too. With one row in each record, the same window is incomplete.

**Cause.** `Feed.flag` in `internal/tools/consume/doubt.go` marks `lostSince` the partition's clock, which assumes that the events were on time. The record's own time has been read, and is not used. A run of other invalid records with old times should
go the same way, which was not tried.

**Fix.** The mark of an invalid change record, or of a record whose rows can't be read, begins 10 minutes before the record's own time, if that is earlier than its partition's clock. The log names the oldest
time of a run, and names the period again when a later record extends it.

An ordinary invalid record was still marked by the clock, until [a later fix](a-backlog-that-cannot-be-parsed-lies-outside-the-mark.md).

**Cost.** A run of invalid change records with very old times flags all the time since, until it is repaired.

**Test.** `TestABacklogsUnreadRowsAreMarkedAtTheirOwnTime` and `TestTheInvalidRowsOfABacklogAreInsideTheMark` in `internal/proof/e2e`. No test has the second line of the log.
