# Some pages contradict each other or the product

State: open

Found by a review of the tests and the manual.

**How it shows.** The pages disagree on deadlines, on when a check leaves a silent primary, on default timeouts, on which calls a gateway serves and on retrying `overloaded`. The restore in `docs/backup.md` lacks `--addr`, the failover in `docs/cli.md` kills the only node that the command knows, and several pages' examples share the ID `e1`, so a later one gets `id_conflict`. `lately help nonsense` exits with 0.

**Cause.** The text was not changed with the product, and only the runbooks and the Kafka page run as tests.

**Lead for a fix,** untried. Correct the pages, and run all examples in order.

**Test.** `TestKnownHelpForNoCommandFails` in `internal/proof/e2e`.
