# The bad day: a yardstick for troubles

**Decision.** `lately bench --scenario bad-day` builds its own hosts from network namespaces. One router process carries all their packets, and delays them in the rings in which the kernel has left them.
A seccomp filter slows the nodes' fsyncs. The load obeys orders, since no trouble's length is known in advance. Bare packets run beside the checks all day. The nodes have no switch for any of it.
[The manual](../docs/benchmarking.md#the-bad-day) defines the scenario, and has [the figures](../docs/scenarios.md#the-bad-day).

## The problem

Each earlier scenario had one fault, a quiet loopback, and figures of its own. None had loss or delay, and most had a timeout of 2 s. Throwaway rigs then showed that the release was fast only while nothing was wrong:

| measured on throwaway prototypes, at a680ff8b | |
| --- | --- |
| 0.1% of packets lost, 15 nodes, timeout 2 s | the p99 went from 1.8 to 68 ms |
| a node returns, joins or gets a new disk, at 60% of the capacity | up to 57% of one second's checks failed |
| a timeout of 10 ms in a busy fleet | 32% of checks failed, where 5.5% had to |
| a bot of 20,000 checks a second | up to 3% of other checks failed, and 22% were flagged |

The benchmark couldn't have shown the last figure, since it never read `may_miss_concurrent`. One number was needed, which a fix for one trouble can't improve at the cost of another.
