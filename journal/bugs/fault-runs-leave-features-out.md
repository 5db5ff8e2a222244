# No judged fault run covers much of the product

State: open

Found by a review of the tests and the manual.

**How it shows.** No judged run under faults has a gateway, a change of fields, an erasure or a restore. The consumer has never met Apache Kafka, and CI skips the long test of a restore's gap.

**Cause.** `lately verify` drives only the Go client, and the simulator replaces the shells in which many bugs were found.

**Lead for a fix,** untried. Add those steps to a judged load on real processes.

**Test.** None: the missing test is the bug.
