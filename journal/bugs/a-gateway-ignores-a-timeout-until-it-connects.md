# A gateway ignores `timeout_ms` until it has connected

State: open

Found by an independent tester.

**How it shows.** A gateway starts while its nodes don't answer. Each check with a `timeout_ms` of 8 fails only after 2 s. By reading, the first calls with a new token wait likewise.

**Cause.** `borrow` in `internal/daemon/httpapi/gateway.go` waits for the token's client before the body is read, and the timeout is in the body.

**Fix.** None was tried yet. Dial in the background, and let a call wait for the client only after its timeout has been read, and only for that long.

**Test.** `TestKnownAGatewayIgnoresATimeoutUntilItConnects` in `internal/daemon/httpapi`.
