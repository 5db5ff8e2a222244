# A lone caller waits for the nodes' rounds

State: open

Found by an independent tester.

**How it shows.** In a mildly busy cluster of 14, a caller that paused for 5 ms between events waited 28 ms for each at the median. With no pause it waited about 2.

**Cause.** `Callers.Called` (`internal/flow/send.go`) takes a caller for blocked only after eight calls in a row within 2 ms of an answer. Other lone writes wait for a round.

**Lead for a fix,** untried. Let a lone write start a round.

**Test.** `TestKnownALoneCallerThatPausesIsAcknowledgedAtOnce` in `internal/proof/sim`.
