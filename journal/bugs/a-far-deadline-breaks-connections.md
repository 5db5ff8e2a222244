# A far deadline breaks a client's connections

State: fixed

Found by an independent tester.

**How it shows.** A check with a timeout of over 146 years is never answered. Its node closes the connection, with everyone else's calls on it, and the client sends it again.

**Cause.** `appendOpBeforeCommand` (`internal/wire/request.go`) writes any `TimeLeft`, and `Request.Next` refuses one that large.

**Fix.** `optionsOf` and the encoder cap a timeout at 100 years, which also keeps a call's deadline from overflowing.

**Test.** `TestAFarDeadlineIsMet` in `internal/proof/e2e`.

**Cost.** None.
