# Made-up tokens crowd a gateway that can't connect

State: fixed

Found by an independent tester.

**How it showed.** A gateway couldn't reach its cluster. After 16 tiny checks with made-up tokens, it [kept the events](a-gateway-whose-dial-fails-drops-events.md) of no other caller. The card later had 0 of 10 attempts, trusted.
And 1,500 checks with long headers, and no token, made it hold 460 MiB.

**Cause.** The gateway kept events for tokens that no node had judged. Only the nodes can tell a made-up token, so anybody could fill that room.

**Tried first.** Headers and goroutines were charged to the room, and callers shared it by their addresses. Some thousands of made-up checks still left no room for callers behind the same load balancer. So a caller had to handle "nothing was done" in any case, on a path that it met only under attack.

**Fix.** The gateway keeps nothing for such a token. Each of its failed calls says that nothing was done, and asks for the event again, which the manual already asks after every failed HTTP check. This deleted the room, its shares and the redialling.

**Tests.** `TestAGatewayWhoseDialFailsAsksForTheEventAndKeepsNone` and `TestMadeUpTokensChangeNothingForOtherCallersOfAnUnconnectedGateway`.

**Cost.** A caller that ignores that advice loses the attempts which it made before its gateway had connected, with no mark. A mark for all entities would let a caller with no token make a whole cluster incomplete.
