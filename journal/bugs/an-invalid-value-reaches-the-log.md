# An invalid card number is written to the log

State: fixed

Found by an independent tester.

**How it showed.** An event had a card number with spaces in an `int` field, and a timeout of 8 ms. The node's or gateway's line `failed call` quoted the number.

**Cause.** The log left out the messages of final errors, which may quote a value, and kept those of retryable ones. But a client asks for the newest schema before it calls an event invalid, and a call that timed out meanwhile got a retryable error with the invalid one's message joined to it. The line about an event that was given up logged its whole error too.

**Fix.** The error's type now says what may be logged. `Error.Citing` joins two messages for the caller and keeps a text without the quoted one, and `Error.LogValue` gives only that to any logger.

**Test.** `TestNoValueOfAFailedCallReachesALogOrTheMetrics` in `internal/proof/e2e` sends a marked value down the failing paths of a node and a gateway, with short and long timeouts, and searches their logs and metrics.

**Cost.** None. Logs of earlier releases may hold such values.
