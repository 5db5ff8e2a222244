# One bulk update flags a change stream that has the manual's mapping

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). An update whose ID equals that of the row before it is no event, and is skipped. If its record lacks that row, a shard that has the
ID decides the same, and the update is neither a dead letter nor part of a run. The table of recent rows is deleted. A changed value that isn't in the ID is thus dropped by the mapping's own word,
where a run of those was flagged. Tests: `TestAnUpdateIsAnEventOnlyIfItChangesTheID` and `TestABulkUpdateThatKeepsItsIDsIsFlaggedOnlyIfItMayChangeAUsedValue`.
Dropping that value was [another bug](an-update-counts-again-or-is-dropped.md).

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 writes the same dead letters, and stays complete: the flag for reused IDs (49d5c4f) caused it.

**Steps.** Declare the fields `outcome` and `note`, which no object uses. Consume Debezium records with `--dead-letter dead --flatten after --rename source.ts_ms=time --changes insert,update
--id-from after.id,after.outcome`, as `docs/kafka.md` advises. Insert 20 payments for 20 cards. Then send an update of each that changes only `note`.

**Expected.** The manual says that such an update "repeats that ID". Every count is right, so answers stay complete, or the manual warns of this.

**Seen,** in 2 of 2 runs. The consumer logs "records reuse IDs for other values", and all 20 cards are incomplete until a repair. An update of 9 rows flags nothing, nor does one of a column that the schema doesn't declare.

**Cause.** `noteConflict` in `internal/tools/consume/conflicts.go` counts every `id_conflict`. Under this mapping, an update of a declared column within 10 minutes is one by design, and ten in a row are any bulk `UPDATE`.

**Fix.** A shard can't tell which values differ, so a consumer whose mapping counts updates remembers, for each recent ID, a hash of the values that objects use (`internal/tools/consume/repeats.go`).
An update that equals the record before it in those is still a dead letter, but doesn't count towards a run. That earlier record was either saved, or counted towards a run itself.

Leaving out every update was weighed and not built: under a mapping whose ID lacks the outcome, each new outcome would be lost without a flag.

That table was empty after a restart, a rebalance or a change of schema. So before a consumer reads a partition that is new to it, it reads that partition's share of the last 100,000 records again.

**What that fix left.** Past 100,000 other IDs, or if the brokers have deleted the earlier record, the run is flagged. No answer is wrong, and `--ignore` for the unused column prevents it.
A table without a bound would break the consumer's bound on memory. Leaving unused fields out of the event would make it conflict with the same event from a check or a file.
Unlike the false flags of renames, this one is a choice: the earlier record is usually still in the topic. But finding it means a search of up to 10 minutes of the partition, 36 million records at 60,000 a second,
while the shard that reported the conflict waits. That was not built. To excuse an update whose earlier record is unknown would hide a lost change of a used value.

**What ended it.** An update is compared with the row before it in its own record, or with what a shard has, so no consumer needs an earlier record.

**Cost.** For such a mapping only: a hash and a lock for each record, a table of up to 200,000 IDs, and up to 100,000 records read again after each assignment, for at most 30 s at a time. None was measured.

**Test.** `TestABulkUpdateIsFlaggedOnlyIfItChangesAUsedColumn` in `internal/proof/e2e`;
`TestARowRepeatsOnlyAnEarlierRecordThatIsRemembered` in `internal/tools/consume`.
