# A lone caller waits for the nodes' rounds

State: open

Found by an independent tester.

**How it shows.** In a mildly busy cluster of 14, a caller that paused for 5 ms between events waited 28 ms for each at the median. With no pause it waited about 2.

**Cause.** `Callers.Called` (`internal/flow/send.go`) takes a caller for blocked only after eight calls in a row within 2 ms of an answer. Other lone writes wait for a round.

**Tried, and not kept.** Letting every lone write start a round passed the test below. But a node can't tell such a caller from one of many quiet clients, and at 3,000 calls a second it made 11 to 19 fsyncs in a round's time, where `TestWithoutFaultsEveryWriteIsAnsweredByItsDeadline` allows 1.2. What is left is to tune a threshold between the two.

**Test.** `TestKnownALoneCallerThatPausesIsAcknowledgedAtOnce` in `internal/proof/sim`.
