# A stream saves events that are over 5 minutes late

State: fixed

Found by a code review.

**How it shows.** Without `LogAppendTime`, a backdated record is saved up to 10 minutes behind its partition's clock. No count is wrong for it.

**Cause.** `timeliness` (`internal/tools/consume/read.go`) allows twice the limit.

**Fix.** While a partition is current, its clock comes from the brokers' offsets, and proves that the next record arrived after it. The 5 minutes then apply. In a backlog nothing says when a record
arrived, which is [inherent](../inherent-limits.md).

A consumer that reads such a record again, after a crash or a restore, may lack the proof and save it. So its letter says that it may count.

**Tests.** `TestABackdatedRecordIsLateIfItProvablyArrivedLate` in `internal/tools/backfill`, and `TestAStreamRejectsABackdatedEventThatIsEightMinutesLate` in `internal/proof/e2e`.

**Cost.** The records that a producer has buffered for 5 to 10 minutes are dead letters, and stop a consumer that has no dead-letter topic.
