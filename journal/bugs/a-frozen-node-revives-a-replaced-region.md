# A node that was frozen with its clocks revived a replaced region

State: fixed, and what remains is [a limit](../inherent-limits.md)

Found by an independent tester.

**How it showed.** The first region was cut off, and one of its nodes was paused with its clocks. The standby was promoted after the full wait. When the node woke, the whole first region served for 19 s: 343 stale trusted answers and 343 saved events, to a gateway that was never paused. Pausing all three nodes did the same.

**Cause.** The region's lease rested on its holder's monotonic clock alone. The woken node passed what seemed to be left to its peers, whose own leases had ended.

**Fix.** A lease now ends by the first of three clocks.

- The node's monotonic clock, as before.
- The wall clock. A peer passes on the wall time of the end, and the receiver judges that by its own clock. It takes that clock not to have been set back since its own last renewal. The woken node serves nothing while its wall clock is behind its peers', and has no lease once that is set right.
- The caller's clock, for a region that was frozen whole. A client says in its handshake at what wall time its monotonic clock read zero. From the next renewal on, the node compares monotonic clocks alone, [as for a shard's lease](a-frozen-clock-answers-stale.md), so a client with a wrong wall clock isn't refused for good.
  Datagrams are dated by their ticket, so such a region issues none to a caller whose clock is over 2 s ahead.

**Tried.** The wall clock alone cured one frozen node, but left 225 stale answers after a freeze of all three. Counting a peer's renewal only from an earlier poll was not built: the woken node would still have had its own lease. Nor was holding a new connection for a renewal, which would cost each a round trip to another region.

**A wall clock that falls behind.** With all three nodes frozen and cut off, 2 of 7 runs still had stale answers. The script doesn't stop the kernel's boot clock, so a node that happened to read that again saw its monotonic clock leap, while its wall clock stayed behind.
That is how a node looks that ran on, and whose wall clock was set back. Its own lease had ended, but it took a frozen peer's, whose end its wall clock had yet to reach. Its callers' monotonic clocks agreed with its own, and so refuted nothing.
These are 12 runs each of a build that logs such leaps:

| | runs with a leap | of those, stale | stale without a leap |
| --- | --- | --- | --- |
| judging a peer's lease by the present wall clock | 8 | 7 | 0 of 4 |
| also by that clock's setting at the node's own last renewal | 10 | 0 | 0 of 2 |

**What remains.** If most of a region is frozen, only the caller's clock can tell. It can't help [a caller that was frozen too](two-frozen-machines-agree-on-a-stale-answer.md), such as a node's own HTTP interface. Every client that nodes still serve names its clock.
Until its next renewal, such a region has the memory, clocks and input of a healthy one. So only a round trip to the archive or the standby for each call would do, and an outage of both would stop payments at once.

**Tests.** `TestARegionWithALeaseGivesNoTicketToACallerWhoseClockIsAhead` in `internal/proof/e2e`, `TestAFreezeOfAMachineAndItsClocksExtendsNoLease`, `TestAWallClockThatFallsBehindRevivesNoLeaseFromAFrozenPeer` and `TestAClientsClockEndsTheLeaseOfARegionThatWasFrozenWhole` in `internal/archive/lease`, and `TestARequestThatWasSentAfterTheRegionsLeaseIsRefused` in `internal/requests`.
`TestAWokenRegionRefusesACallerWhoseClockRanOn` has the last defence. No test pins the caller that was frozen too, since the manual assumes that it doesn't happen.

**Cost.** Only in a region that has a standby. Each check and write reads the wall clock once more. If a client's wall clock is ahead by more than the lease, each of its new connections is refused until the next renewal, for about a second. A step of the nodes' clocks by as much stops them for as long.
A client whose clock is over 2 s ahead uses TCP. A node with no route out of its region, whose wall clock is set back by about the lease, stops until it has a route or restarts.
