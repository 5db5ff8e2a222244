# An `until` past `keep` gives no items, or saves a refused check's event

State: open

Found by an independent tester.

**How it shows.** A sequence that was asked with no window, and an `until` older than `keep`, gave no items, complete. With a window, the check was refused as invalid, and its event was saved.

**Cause.** `answer` (`internal/engine/answer.go`) tests only the window's start, which `setWindow` has put at `keep`. `refuseSincePastKeep` (`internal/client/plan.go`) ignores `Until`.

**Lead for a fix,** untried. Compute a question's start and end in one place, and test both in the client and in the engine.

**Test.** `TestKnownAnUntilPastKeepIsRefusedWhole` in `internal/proof/e2e`.
