# One caller can hold a node's connections

State: partly fixed

Found by a code review.

**How it shows.** One token of any right can open as many binary connections as a node allows, and leave them idle, so other clients are refused. It can also fill the budget for arriving bodies. Outside the data calls, a caller with no token can hold a connection by never finishing its body.

**Cause.** `member.serveClient` (`internal/server/connect.go`) refuses the newcomer, and a session has no idle limit. The budgets are not shared out by token. Only the data calls set a deadline for the body.

**Fix.** At the limit, a node lets the newcomer in, and closes the oldest connection of the token that has the most. Every route gives a body 30 s.

**Tests.** `TestIdleConnectionsLockNoClientOut` and `TestAnUnfinishedBodyHoldsNoConnection` in `internal/server`.

**Cost.** The oldest connection may be a busy one, whose client then dials again. Without TLS all clients count as one token.

**What is open.** The budget for arriving bodies is not shared out by token, which was not attempted. `TestKnownStalledBodiesOfOneTokenStopNoOthersChecks` shows it.
