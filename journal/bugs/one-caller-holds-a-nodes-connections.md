# One caller can hold a node's connections

State: open

Found by a code review.

**How it shows.** One token of any right can open as many binary connections as a node allows, and leave them idle, so other clients are refused. It can also fill the budget for arriving bodies. Outside the data calls, a caller with no token can hold a connection by never finishing its body.

**Cause.** `member.serveClient` (`internal/server/connect.go`) refuses the newcomer, and a session has no idle limit. The budgets are not shared out by token. Only the data calls set a deadline for the body.

**Lead for a fix,** untried. At the limit, close the longest idle connection of the token that has the most. Give every route the deadline.

**Test.** `TestKnownIdleConnectionsLockNoClientOut` in `internal/server`.
