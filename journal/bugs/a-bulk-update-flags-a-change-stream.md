# One bulk update flags a change stream that has the manual's mapping

State: open

Found by an independent tester. Release 18b4357 writes the same dead letters, and stays complete: the flag for reused IDs (49d5c4f) caused it.

**Steps.** Declare the fields `outcome` and `note`, which no object uses. Consume Debezium records with `--dead-letter dead --flatten after --rename source.ts_ms=time --changes insert,update
--id-from after.id,after.outcome`, as `docs/kafka.md` advises. Insert 20 payments for 20 cards. Then send an update of each that changes only `note`.

**Expected.** The manual says that such an update "repeats that ID". Every count is right, so answers stay complete, or the manual warns of this.

**Seen,** in 2 of 2 runs. The consumer logs "records reuse IDs for other values", and all 20 cards are incomplete until a repair. An update of 9 rows flags nothing, nor does one of a column that the schema doesn't declare.

**Cause.** `noteConflict` in `internal/tools/consume/conflicts.go` counts every `id_conflict`. Under this mapping, an update of a declared column within 10 minutes is one by design, and ten in a row are any bulk `UPDATE`.

**Test.** `TestKnownABulkUpdateOfAnUnusedColumnFlagsNothing` in `internal/proof/e2e`.
