# A connector's backlog that can't be parsed lies outside the marked period

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). A marked record with no readable time now flags every earlier window too, until its period is repaired. The log tells the operator
to begin that repair earlier if the events may be older, since only their producer knows. A further record of that kind flags the repaired windows again, rightly, since it too may be of any age. Tests:
`TestABacklogWithNoReadableTimeIsMarkedBehindNewerEvents` and `TestARecordWithNoReadableTimeFlagsAllEarlierWindowsUntilItIsRepaired`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. It remains of [an earlier bug](a-backlogs-unread-rows-lie-outside-the-mark.md).

**Steps.** Run `lately consume --flatten after --rename source.ts_ms=time --dead-letter dead` on a topic of Debezium's records. Produce 30 inserts of one card whose `source.ts_ms` is 45 minutes ago, each with a Latin-1 letter
in a string. Ask for the 40 minutes that ended 25 minutes ago.

**Expected.** An incomplete answer, since a run of invalid records makes its whole period incomplete.

**Seen,** in every run. 0, and complete. The mark, and the period that the log says to repair, begin 10 minutes ago. In UTF-8 with an invalid amount, the answer is incomplete.

**Cause.** `encodeAll` in `internal/tools/consume/read.go` has a record's time only if the record was parsed, and otherwise marks by the partition's clock. The log doesn't say that the rows may be older.
From the code, broken JSON and Avro of an unknown schema go the same way.

**Fix.** `oldestRowTime` in `internal/tools/consume/doubt.go` gives every invalid record a time.

- A record that is not UTF-8 is read once more with those bytes replaced, only for its time.
- Any invalid record is marked from its own time, if that can be read. Only change records were, so an ordinary producer's invalid backlog had the same fault.
  A time that is older than every `keep` counts as unreadable: at first it didn't, and an independent tester flagged all history with one placeholder (`TestAPlaceholderTimeInARunDoesNotFlagAllHistory`).
- Otherwise it is marked from its partition's last event that came on time, since a connector sends in order. So is a batch that is too large. After a restart, the consumer finds that event by reading
  at least 10,000 of the partition's earlier records again, once a mark needs it.

**Mistakes in that fix,** which an independent tester found.

- The search counted its 10,000 records back from the end of the run, so updates among the run's records left it nothing to read, and the backlog's window was short and complete. It now counts back from the
  assignment (`TestUpdatesAmongARunDoNotHideTheEventBeforeARestart`).
- A time just older than every `keep` was taken for a placeholder, though a window's first bucket may reach it. The bound is now `keep` plus `bucket` (`TestATimeInAWindowsFirstBucketIsNoPlaceholder`).
- The consumer decided whether to log before the search had moved the mark back, so no line named the longer period. It now decides afterwards, for each record that it marks. That also names the period when a run
  takes in an older single record, or when an invalid record joins a run of late ones (`TestTheLogNamesAllThatUnreadRecordsMark`).

**What that fix left.** A record with no readable time may be older than the last event, if another producer went on through the outage. And a partition may have no last event: it is new, the brokers have deleted it, or
only skipped records came lately. Nothing in the topic then bounds the records' age. The only sound mark is all of history, for any ten broken records, and that was not built then.

**What ended it.** That mark was built, and is narrowed to the objects and entities that the record may concern.

**Cost.** On a quiet partition, a run of broken records flags all the time since its last event. A run of invalid records with old times inside `keep` flags all the time since those.

That can undo a repair's effect on the flag, as an independent tester found. A backlog of an hour ago ends in 12 invalid records, and is repaired. One unparsable record then joins that run, and is dated by the partition's last valid event,
which is older than the run. So the repaired window is incomplete again for all entities, with the right value, until another repair. A valid event in between, or a readable time, leaves it complete.
A restart used to prevent it, and no longer does, since [a run outlasts one](answers-lack-dead-letters.md).

**Tests.** `TestTheUnparsedRecordsOfABacklogAreInsideTheMark`, `TestAnOrdinaryProducersInvalidBacklogIsInsideTheMark` and `TestABacklogWithNoReadableTimeIsMarkedFromThePartitionsLastEvent` in `internal/proof/e2e`. No test has an old batch that is too large.
