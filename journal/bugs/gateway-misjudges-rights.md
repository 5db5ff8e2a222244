# A gateway misjudges a check that its token may not make

State: open

Found by an independent tester.

**How it shows.** Through a gateway, a `partial` check with too few rights gets 200 in place of 401 or 403, and the gateway then tries without end to mark its event. With a token that may only write, a check gets 403 and its event counts. A node refuses both, and saves nothing.

**Cause.** A gateway has no `Options.Authorize`, so nodes judge the write and the questions apart. `Check.refuse` (`internal/client/check.go`) makes a denial one question's error, and `markMissing` retries final errors.

**Lead for a fix,** untried. Let a denial fail the whole check, and have the gateway learn a token's rights before it sends the event.

**Test.** `TestKnownAGatewayJudgesAChecksRightsAsANodeDoes` in `internal/server/httpapi`.
