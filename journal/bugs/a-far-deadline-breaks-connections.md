# A far deadline breaks a client's connections

State: open

Found by an independent tester.

**How it shows.** A check with a timeout of over 146 years is never answered. Its node closes the connection, with everyone else's calls on it, and the client sends it again.

**Cause.** `appendOpBeforeCommand` (`internal/wire/request.go`) writes any `TimeLeft`, and `Request.Next` refuses one that large.

**Lead for a fix,** untried. Cap the timeout in `optionsOf`, and in the encoder.

**Test.** `TestKnownAFarDeadlineIsMet` in `internal/proof/e2e`.
