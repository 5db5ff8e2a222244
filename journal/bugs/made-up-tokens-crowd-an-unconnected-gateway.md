# Made-up tokens crowd a gateway that can't connect

State: partly fixed

Found by an independent tester.

**How it showed.** A gateway couldn't reach its cluster. After 16 tiny checks with made-up tokens, it [kept the events](a-gateway-whose-dial-fails-drops-events.md) of no other caller. The card later had 0 of 10 attempts, trusted.
And 1,500 checks with long headers, and no token, made it hold 460 MiB.

**Cause.** The limit on the tokens that it dials at once was also a limit on those that it keeps. A kept check was charged only for its body.

**Fix.** Further tokens wait for their turn to be dialed. Headers and each token's goroutine are charged to the same room.

A check that finds 32 dials under way is kept too. And callers share the room by their addresses: of 64 MiB, the first can take 48, the next 12, and a third 3.

**Not covered.** Only the nodes can judge a token, so some thousands of made-up checks still leave no room for callers at the same address, as behind a load balancer. So do checks from about eight addresses for all.
Such a check is refused, nothing has counted its event, and its reply says to send that again. To mark all entities for the dropped events would let a caller with no token make a whole cluster incomplete.

**Tests.** `TestOnlyMemoryLimitsTheChecksThatAnUnconnectedGatewayKeeps`, `TestMadeUpTokensLeaveRoomForCallersAtOtherAddresses` and `TestAGatewayWithNoDialToSpareKeepsTheEventsOfChecks`.
`TestKnownMadeUpTokensLeaveAnUnconnectedGatewayNoRoom` shows the full room.

**Cost.** The room holds somewhat fewer ordinary checks, and can take 16 MiB more.
