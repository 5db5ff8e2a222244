# A standby on its node's machine dies with it

State: fixed

Found by an independent tester.

**How it shows.** Six nodes ran on three machines. Callers sent checks that save after to n1 over HTTP, for cards that it led. Its machine died, with n2. Events that had got `pending` were missing from complete answers.

**Cause.** A node's standby was the next node in the map, wherever that ran.

**Fix.** There is no standby. The node [waits until the primaries on its machine have committed](../a-node-waits-for-its-own-commit.md).

**Tests.** `TestANodesCheckWaitsForThePrimariesOnItsMachine` in `internal/client`, and `TestPendingEventsOutliveTheNodeThatTookTheirCalls` in `internal/proof/e2e`.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
