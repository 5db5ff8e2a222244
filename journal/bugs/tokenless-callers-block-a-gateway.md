# Callers with no token blocked a gateway

State: fixed

**Found by** an independent tester of the HTTP interface.

**How it showed.** Connections with no token began large bodies and stalled. The gateway then refused every check of its real callers with 429. A node was not affected.

**Cause.** A gateway judges a token by borrowing the client that it keeps for it, and it did so only after it had read the body. Until then the body held a share of the budget.

**Fix.** The gateway borrows first. It also drops the client of a token that the nodes have refused, or a revoked token would still get as far as the budget.

A revoked token that never finishes a call is never refused, so its client stays. It can then hold what [any one token can](one-caller-holds-a-nodes-connections.md).

**Test.** `TestTokens` (`internal/daemon/httpapi`) begins a body and never sends it, with no token, a wrong one and a revoked one. The gateway used to wait for it.

**Cost.** None was measured. The order of two steps changed.
