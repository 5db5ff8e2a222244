# A full catalog refuses repairs

State: open

Found by a code review.

**How it shows.** After about 65,000 jobs within the longest `keep`, or fewer with long names, nothing can be imported or repaired until the oldest expires.

**Cause.** `State.recordJob` (`internal/cluster/catalog/jobs.go`) has one limit for all jobs, and drops only those that have expired.

**Lead for a fix,** untried. Keep room for repairs, and let a finished repair drop the notes that its period covers.

**Test.** `TestKnownARepairIsTakenAfterManyImports` in `internal/server`.
