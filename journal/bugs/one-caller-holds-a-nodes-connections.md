# One caller can hold a node's connections

State: fixed

Found by a code review.

**How it showed.** One token of any right could open as many binary connections as a node allows, and leave them idle, so other clients were refused. It could also fill the budget for arriving bodies, so that other tokens' calls got 429. Outside the data calls, a caller with no token could hold a connection by never finishing its body.

**Cause.** `member.serveClient` (`internal/daemon/connect.go`) refused the newcomer, and a session has no idle limit. The budgets were not shared out by token. Only the data calls set a deadline for the body.

**Fix.** At the limit, a node lets the newcomer in, and closes the oldest connection of the token that has the most. Arriving bodies follow the same rule, in nodes and gateways (`httpapi/arriving.go`): the oldest of that token get 429. Every route gives a body 30 s.

**Rejected.** A fixed share for each token would have to hold a legal body of 16 MiB, which is most of a small node's budget.

**Tests.** `TestIdleConnectionsLockNoClientOut`, `TestStalledBodiesOfOneTokenStopNoOthersChecks` and `TestAnUnfinishedBodyHoldsNoConnection` in `internal/daemon`.

**Cost.** The oldest connection or body may be a busy one, whose client then tries again. Each HTTP call takes one more lock. Without TLS all clients of the binary protocol count as one token.
