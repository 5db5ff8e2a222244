# A full catalog refuses repairs

State: fixed

Found by a code review.

**How it shows.** After about 65,000 jobs within the longest `keep`, or fewer with long names, nothing can be imported or repaired until the oldest expires.

**Cause.** `State.recordJob` (`internal/cluster/catalog/jobs.go`) has one limit for all jobs, and drops only those that have expired.

**Fix.** Under rules 4, repairs have 4 MiB more than the 32 that imports can fill. By arithmetic that is some thousands of repairs, and the catalog still fits a checkpoint's page. The limit on imports stays, and the manual states it. Letting a repair drop the notes that it covers was not tried.

**Test.** `TestARepairIsTakenAfterManyImports` in `internal/daemon`.
