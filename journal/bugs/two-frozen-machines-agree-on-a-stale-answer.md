# A caller that is frozen together with its primary gets a stale answer

State: fixed

Found by a review of [the limits](../inherent-limits.md).

**How it shows.** Two virtual machines, a primary's and its caller's, are paused with their clocks through a failover, as when their host stalls. When they wake, the caller gets answers as `primary` for up to half a second, without the newer writes.

**Cause.** A lease is [judged by the node's clock and the caller's](a-frozen-clock-answers-stale.md), and both have stood still. The guarantees assume that monotonic clocks run on through suspend.

**The freezes needn't overlap.** An independent tester showed this with real processes. A quiet gateway lost 4 s, and 3 s later a node lost 4 s. The gateway got 31 and 41 stale answers in two runs, and none without its own freeze.
The node still had its comparisons from before both freezes, and the two losses cancelled out.

**A first fix, in part.** A node drops a connection's comparisons when a request seems to have travelled over 100 ms longer than the one before it. Reads then wait for a renewal, as on a new connection.
That covers a caller that calls the node between the freezes, and one whose next request shows the greater loss. It misses losses that cancel out between two requests, and a caller's losses of under 100 ms each.

Quiet callers' latencies, flags and failures didn't change in the simulator, in healthy use, a handover or one node's failure. After a node's pause of 150 ms, a connection's next read took 0.58 ms in place of 0.20.
If that node was also cut off from its peers, another copy answered in 5.3 ms, and 300 of 300 `primary_only` reads failed in the next 0.3 s, in place of 134.

**Why the rest needs a third machine.** Take two runs. In one, nothing happens between two heartbeats. In the other, both machines stop there with all their clocks, their packets are dropped, and the shard fails over.
Until a peer's next packet, both machines have the same memory, clocks and input in the two runs. So a rule that answers at once in the first run answers stale in the second. These are 20 seeds each, with one read at waking:

| evidence at waking | wrong answers after a freeze just long enough for a failover | after one 3 s longer |
| --- | --- | --- |
| The peers' packets were queued | 0 | 0 |
| The wall clock is set before the read | 17 | 0 |
| The wall clock is set 20 ms later | 20 | 20 |

A node refused reads only when its wall clock stepped by over 1 s. It now also drops a connection's comparisons after a step ahead of over 100 ms, which cured the second row (in its test, 15 of 20 seeds were wrong before, and none after). That costs a reading of the wall clock for each request.
In the third row the read comes before all evidence, so only a rule that waits in healthy use too can help.

**Why it is no limit.** A peer that wasn't frozen knows better, so holding every read for a renewal would prevent it.

**Tried.** That prototype nearly doubled a check's CPU. It also failed 27 of the simulator's tests, since it answers nothing while no renewal can be had. It is used only where both share one kernel.

For freezes in turn, a second prototype added the connection's longest silence since a comparison to that comparison's bound, since the caller can't have lost more in one freeze. That covered losses that cancel out.
But a quiet caller's read took 102 ms in a handover until handovers were exempted, and five tests that need an answer without a renewal failed. Ten freezes of 150 ms still hid the node's.
It was not kept. These are 300 calls each, with a timeout of 10 ms, from callers that had been quiet for 2 s:

| | without it | with it |
| --- | --- | --- |
| a read's p50 in healthy use | 0.20 ms | 0.57 ms |
| the same in the first 0.3 s after the primary is cut off from its peers | 0.21 ms | 3.1 ms |
| `primary_only` reads that failed then | 0 | 300 |
| checks that save after and were flagged then | 130 | 300 |

**Fix.** [A secondary now confirms each answer of a primary](../the-tail.md), in the frame that carries pending events anyway. A stand-in answers only under a promise that began after the read arrived.
What is left is a secondary's `staleness_ms`, which is a time, and the guarantees list that among their assumptions.

**Tests.** `TestACallerThatIsFrozenWithItsPrimaryGetsNoStaleAnswer`, and one like it for a stand-in.
