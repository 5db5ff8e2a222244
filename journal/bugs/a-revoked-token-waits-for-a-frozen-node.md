# A gateway takes 10 seconds to refuse a revoked token beside a frozen node

State: fixed

Seen by an independent tester, and then repeated on real processes.

**Steps.** Start three nodes with certificates, and a gateway. Save an event through it with a token, revoke the token, and pause one node. Send another event.

**Seen,** in 2 of 2 tries: 401 after 10 seconds. With no node paused it took 50 ms.

**Cause.** On an open connection a node refuses a revoked token as it does a missing right, so the gateway asks for the map to tell 401 from 403. That request takes no refusal as final
until every node has answered or timed out, and `explainForbidden` gave it no limit of its own.

**Fix.** It has 4 seconds, and the same steps then took 2 and 4. The limit can't be much lower, since a node that doesn't know a token waits 2 seconds for each of the catalog's holders, in case the token is new.

**Cost.** If no node answers within that time, the refusal is a 403.

**Test.** `TestAGatewayRefusesARevokedTokenWithoutWaitingOutAFrozenNode` in `internal/daemon/httpapi`, which fails without the fix.
