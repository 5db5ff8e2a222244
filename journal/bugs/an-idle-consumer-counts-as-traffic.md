# An idle consumer counts as traffic

State: open

Found by an independent tester.

**How it shows.** A consumer on an empty topic shows as 192 updates a second on the status page, in `lately top` and in `lately_updates_total`, so dead producers look alive.

**Cause.** By reading: its advances are counted as acknowledged updates.

**Lead for a fix,** untried. Count only events' updates.

**Test.** `TestKnownAnIdleConsumerIsNoTraffic` in `internal/proof/e2e`.
