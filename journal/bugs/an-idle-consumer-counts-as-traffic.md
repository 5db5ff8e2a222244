# An idle consumer counts as traffic

State: fixed

Found by an independent tester.

**How it shows.** A consumer on an empty topic shows as 192 updates a second on the status page, in `lately top` and in `lately_updates_total`, so dead producers look alive.

**Cause.** Its advances are counted as acknowledged updates.

**Fix.** Only the outcomes of live, imported and streamed updates count. Other commands, such as a repair's steps, had counted too, also as unsaved updates.

**Test.** `TestAnIdleConsumerIsNoTraffic` in `internal/proof/e2e`.

**Cost.** An entry that has both kinds of command copies its outcomes. Not measured.
