# A stream saves events that are over 5 minutes late

State: open

Found by a code review.

**How it shows.** Without `LogAppendTime`, a backdated record is saved up to 10 minutes behind its partition's clock. No count is wrong for it.

**Cause.** `timeliness` (`internal/tools/consume/read.go`) allows twice the limit.

**Lead for a fix,** untried. Apply the 5 minutes wherever the clock comes from a watermark.

**Test.** `TestKnownAStreamRejectsAnEventThatIsEightMinutesLate` in `internal/proof/e2e`.
