# A caller never gets round a bad path to one node

State: fixed

Found by three independent testers.

**How it showed.** One primary's shards failed a caller's writes, or its reads with `primary_only`, while all other callers were served.

| fault | before | after, one run each |
| --- | --- | --- |
| Packets of over 1,400 bytes are lost | as long as it lasted | 1.9 s |
| A fleet's caller loses TCP, and not UDP | as long as it lasted | 2.0 s |
| It loses UDP, and its reads have 50 ms | as long as it lasted | 2.2 s |
| A firewall resets connections | as long as it lasted | no shard for over 10 s |
| Two zones are cut apart, and the caller is quiet | up to 24 s | 3 s |
| A fleet's quiet caller is cut off from one node | 15 s | one write |

**Cause.** The client judged a path by dials and pings, which are small and use one protocol. And each step of its recovery waited for another call.

**Fix.** [One rule](../one-question-about-a-path.md), with its own timer. That page has the failed tries.

**Tests.** `TestACallerGetsRoundEveryBadPathWithinFourSeconds` has seven faults, four kinds of call, both transports and two rates. 54 of its 112 cases failed before.
`TestAQuietCallerFindsTheOneRelayThatReachesThePrimary` is beside it. `TestAClientWhoseLargePacketsAreLostGoesThroughAPeer` and `TestANodePadsItsReplyToAPaddedHandshake` use real sockets.

**Cost.** Up to four small questions a second for each shard whose primary a client needs and can't reach. A dial that has a relay sends 9 KiB more each way.
