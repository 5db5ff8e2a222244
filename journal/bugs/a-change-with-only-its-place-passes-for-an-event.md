# A change record with only its place in the log passes for an event

State: fixed

Found by a review of the code.

**How it showed.** An unwrapped record with `__lsn` and no `__op` was counted with no flag, though it may be an update. One with `__source_lsn` was flagged.

**Cause.** Only `__deleted` and names that begin with `__source_` showed that a connector had written a record.

**Fix.** `__lsn`, `__change_lsn`, `__scn` and `__pos` show it too. That first list missed `__commit_lsn`, `__gtid`, `__txId` and `__table`, so now every short name of a member of `source` does, but for four that other tools also write: `__name`, `__schema`, `__file` and `__row`.

**Test.** `TestARecordThatHasOnlyItsPlaceInTheLogLacksItsKindOfChange` in `internal/tools/backfill`, and `TestAnUnwrappedRecordWithoutItsOpIsRefusedOrFlaggedByDefault` in `internal/ingest`.

**Cost.** Such records need `--absent __op` if all are inserts.
