# `Refresh` ignores `Config.Timeout`

State: open

Found by an independent tester.

**How it shows.** With every node frozen, `Client.Refresh` waits for as long as its context allows.

**Cause.** `Refresh` (`internal/transport/client.go`) doesn't apply the timeout.

**Lead for a fix,** untried. Apply it, as the other calls do, and keep the context's error as the cause.

**Test.** `TestKnownRefreshEndsAtTheClientsTimeout` in `internal/transport`.
