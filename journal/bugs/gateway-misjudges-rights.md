# A gateway misjudges a check that its token may not make

State: fixed

Found by an independent tester.

**How it shows.** Through a gateway, a `partial` check with too few rights gets 200 in place of 401 or 403, and the gateway then tries without end to mark its event. With a token that may only write, a check gets 403 and its event counts. A node refuses both, and saves nothing.

**Cause.** A gateway has no `Options.Authorize`, so nodes judge the write and the questions apart. `Check.refuse` (`internal/client/check.go`) makes a denial one question's error, and `markMissing` retries final errors.

**Fix.** A gateway asks a node for a token's rights when it connects for that token, and refuses a call that lacks one before it sends anything. A token's rights never
change, so only a revocation is left to the nodes, and their refusal of any question fails a partial check as a whole.

**Test.** `TestAGatewayJudgesAChecksRightsAsANodeDoes` in `internal/daemon/httpapi`.

**Cost.** One more request for each token's first call.
