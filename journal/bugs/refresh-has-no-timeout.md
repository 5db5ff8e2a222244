# `Refresh` ignores `Config.Timeout`

State: fixed

Found by an independent tester.

**How it shows.** With every node frozen, `Client.Refresh` waits for as long as its context allows.

**Cause.** `Refresh` (`internal/transport/client.go`) doesn't apply the timeout.

**Fix.** `Refresh` applies the timeout, as the other calls do.

**Test.** `TestRefreshEndsAtTheClientsTimeout` in `internal/transport`.

**Cost.** None.
