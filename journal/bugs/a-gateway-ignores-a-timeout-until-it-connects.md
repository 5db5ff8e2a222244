# A gateway ignores `timeout_ms` until it has connected

State: fixed

Found by an independent tester.

**How it showed.** A gateway started while its nodes didn't answer. Each check with a `timeout_ms` of 8 failed only after 2 s. The first calls with a new token waited for their dial likewise.

**Cause.** `borrow` in `internal/daemon/httpapi/gateway.go` waited for the token's client before the body was read, and the timeout is in the body. That order keeps callers without a token from taking the budget for bodies.

**Fix.** The dial runs in the background. Meanwhile the call's body is read ahead, within a budget of its own of 16 MiB, and the call waits only for its timeout (`firstcalls.go`). The wait comes out of the call's time.
A check that saves after and runs out of time is treated as a refused one: its event is saved [once a dial succeeds](a-gateway-whose-dial-fails-drops-events.md).

Reading the body first, without a goroutine, was only weighed. A bad token would then be refused only after its whole body had come.

**Test.** `TestAGatewayThatHasYetToConnectKeepsTimeouts` in `internal/daemon/httpapi`.

**Cost.** A token's first check with a timeout of a few milliseconds now fails, where it was answered late. A body that finds those 16 MiB taken waits for the dial, since its timeout can't be read.
