# A long string in a float field panics

State: fixed

Found by an independent tester.

**How it shows.** With `where: {score: {gt: 0.5}}` on a float, a check whose `score` was a string of 1,025 bytes, or a derived float that couldn't be computed, got no reply. Its node closed the connection and logged nothing.
The Go client, an import and a consumer encode events with the same code.

**Cause.** Such a value stays in the row as a string. `Condition.orders` took whatever isn't a float for an int, and read an operand that a float's condition doesn't have. The old test tried only an int field.
The HTTP server logged the panic at the level `debug`, with its failed handshakes.

**Fix.** A string meets no test of order. A handler's panic is logged as an error.

**Test.** `TestAValueThatGoesWithoutItsChecksEventIsNotTrusted` and `TestAHandlersPanicIsLoggedAsAnError` in `internal/daemon/httpapi`.
