# A stall sheds events whose callers would have waited

State: fixed

Found by the project's benchmarks.

**How it showed.** A fleet of 96 nodes with CPU to spare failed 4,091 to 71,495 of its consumers' events in a minute, as `overloaded`. Their timeout was 15 s.

**Causes.** One stall of 200 ms makes a node refuse some batches. A client then holds calls back until its window for that node has room.

| cause | fix | what it gains by itself |
| --- | --- | --- |
| `flow.Waitlist` failed a call after 1 s, whatever its timeout, and from then on every call after 200 ms. | A call waits for nearly all of its timeout. Only one that has done so in vain starts the early failures, and only for calls that are no more patient. | A simulated fleet at 80% of its capacity stalls for 1.5 s: 4,214 calls failed before, and none now. The backlog goes at the nodes' whole spare speed. |
| `flow.Window` narrowed to what the node had taken, which after a stall is nothing. It then doubled once in each round trip. | It narrows by at most half in each pause. | After one round of refusals, calls wait for 5 round trips in place of 8. A flood from 200 clients gets 11 to 14% more refusals, and saves as much. |
| Each throttled node's calls had a fixed part of the memory, which is 1.3 MiB with 96 nodes. | That part counts only once the whole is full. | Found by reading. |

**Wrong guess.** We thought that one packet at a time would starve on a fleet's round trip for good. With 15 ms added to every message, the simulated backlog went nearly as fast.

**Failed try.** Widening the window with every acknowledgement while calls wait doubled a flood's packets from two clients.

**Not built.** The backlog could get only the nodes' spare time, so that new calls keep their deadline meanwhile. A fleet near its capacity has no such time, so it would lose those events again.

**Cost.** A peak that is shorter than its callers' timeouts now keeps the nodes full until its backlog is saved. New calls go first meanwhile.

**Tests.** `TestAStallOfABusyFleetLosesNoEventThatCanWait` in `internal/proof/sim`, and those of `internal/client/window_test.go`.
