# Imports and moves make live events fail

State: open

Found by the project's benchmarks.

**How it shows.** Beside one slow node, an import made over 1% of live events fail. Draining one of four saturated nodes shed up to 100,000 events.

**Cause.** `backlog.takesImport` (`internal/flow/backlog.go`) sees only the primary's load, and `internal/node/pacer.go` gives transfers a fixed share of a core.

**Lead for a fix,** untried. Let heartbeats say that a node is behind, and have imports and transfers wait for it.

**Test.** `TestKnownAnImportBesideASlowNodeFailsNoLiveEvent` in `internal/proof/sim`. Moves have none, since the simulator charges nothing for a transfer.
