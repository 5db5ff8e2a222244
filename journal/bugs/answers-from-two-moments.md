# One check's answers come from two moments

State: open

Found by an independent tester.

**How it shows.** A check that saved first asked about one card with and without `exclude_event`. Beside other senders it got 1204 and 1191, both complete. Its `exclude_event` also counts other checks' events that are not saved yet. Each value is right for some moment.

**Cause.** `Check.ask` (`internal/client/check.go`) asks the excluding questions in a round trip of their own, before the save, and a primary answers those with its pending events.

**Lead for a fix,** untried. Answer both kinds from one read.

**Test.** `TestKnownAChecksAnswersComeFromOneMoment` in `internal/proof/e2e`.
