# Repairing a lost packet

**Decision.** Every Go client sends its checks in channels of datagrams, at every size of cluster. A channel whose reply is overdue, by its node's measured reply times, repeats its last datagram.
The failure detector suspects a node only once such repairs have gone unanswered. [The manual](../docs/internals/datagrams.md#repairs) has the rules.

## The problem

One timer both repaired a loss and suspected a node. It was the ping, after a quarter of the caller's timeout. These figures are from throwaway prototypes at a680ff8b:

| | timeout | result |
| --- | --- | --- |
| 15 nodes, 0.1% of packets lost | 2 s | the p99 went from 1.8 to 68 ms. With a ping after 2.5 ms it was 3.3, for 7% more CPU. |
| | 50 ms | 13 ms |
| 3 nodes and 200 clients, which kept to TCP, 0.1% lost | 2 s | a p99.9 of 80 ms |
| 96 busy nodes, no loss | 10 ms | 0.71 pings and inquiries a check, and 32% failed. With no suspicion before 12 ms, 5.5% failed. |

So the timer was too slow for patient callers, and too eager for the others: 2.5 ms is less than a busy node's median.
