# A machine that is frozen with its clock answers stale

State: open

Found by a code review.

**How it shows.** A virtual machine whose monotonic clock stops while it is paused wakes after its shard has failed over. For about half a second it answers as `primary`, without the newer writes.

**Cause.** `ReadPath.read` (`internal/replicaset/readpath.go`) judges the lease by that clock alone.

**Why no local check can fix it.** Take a node that is frozen just after a renewal, and wakes to an HTTP request before any peer's packet. Its memory, its clocks and its input are the same as if it had not been frozen. So either every read waits for a round trip to a peer, or this one is stale. The clock in a Go client's requests would reveal only long freezes, on connections that were open before.

**Tried, and not kept.** A prototype held each read until a heartbeat that left after its arrival had renewed the lease, and sent that heartbeat at once. It gave no stale answer. In one run of each, with three nodes on three cores of a busy machine and 2,000 checks a second:

| | with leases | with a round trip |
| --- | --- | --- |
| the servers' CPU for a check | 588 µs | 1,055 µs |
| their packets for a check | 4.8 | 11.7 |
| a check's p50 and p99 | 1.2 and 12 ms | 1.8 and 19 ms |

It also failed 27 of the simulator's 211 other tests, among them those of racing checks while nothing commits, of reads through a handover, and of reads beside full disks. A secondary's bound of 2 s rests on its clock too, and was not covered.

**Lead.** Answer at once, and hold only the reply until the renewal, which would keep the order of racing checks. A handover would have to confirm the replies that it leaves behind. That was not tried.

If requests carried their sender's wall time, a node could also refuse one that is over 2 s ahead of its own clock. That would leave only short freezes, and callers without such a clock.

**Tests.** `TestKnownAMachineThatIsFrozenWithItsClockAnswersStale` shows the stale answer.
`TestAMachineThatWasFrozenWithItsClockIsStaleForHalfASecondAtMost` in `internal/proof/sim` checks the bound, and that such a node acknowledges nothing.
