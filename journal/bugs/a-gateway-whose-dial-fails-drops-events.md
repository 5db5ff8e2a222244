# A gateway whose dial fails drops the events of its checks

State: fixed

Found by a review of the code.

**How it showed.** A gateway started while its node was down. Eleven checks that save after failed as `unavailable`. Once the node was back, the card had 0 attempts, and that answer was trusted. A connected gateway would have saved or marked them, and the replies didn't say that this one wouldn't.

**Cause.** The gateway kept such an event only for the dial that was under way, and only if the check's timeout ended first.

**Tried first.** It kept the events, dialled until the nodes had judged their token, and then saved or marked them. [Made-up tokens could fill that room](made-up-tokens-crowd-an-unconnected-gateway.md).

**Fix.** It keeps none, and each reply says that nothing was done and that the event must be sent again.

**Test.** `TestAGatewayWhoseDialFailsAsksForTheEventAndKeepsNone`.
