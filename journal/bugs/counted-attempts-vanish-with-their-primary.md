# Attempts that a primary had counted and refused vanished, with no flag

State: fixed

**Found by** independent testers, in release 1bcdac62, and by a review of the code.

A shard refused events for a moment, and their sender died. After one more fault, each card answered 0, complete, and its next attempt got a trusted 1.

| The fault | Cause |
| --- | --- |
| The primary crashed. | The attempts were only in its heap. Its successor flagged a filter of them for 40 s, and then let that lapse. |
| It was paused, or cut off, when they were due. | Hints were collected at 35 s if the copy had a lease, and dropped at 40 s in any case. |
| It stopped after its peers. | A stop kept neither its hints nor the marks that its own client couldn't send. |
| It handed over under load. | The report left the hints out if a check held the shard's lock, and nothing asked again. |
| Memory was short, or only a stand-in had counted them. | Such hints just expired. |

**Fix.** Each such update is now a [debt](../debts.md), which only the log's save or mark ends. A node that has restarted also passes its callers' events on to a promoted standby, by the same test as its report of a loss.

**Tests.** `TestARefusedEventOutlivesItsSenderAndAFault` has eleven faults. `TestEveryCountedEventIsKeptOrLoggedAtEveryStep` looks for each counted event after every step, under random faults and budgets down to one byte.
Both are in the simulator, and fail if checks make no debts. `internal/owed` tests the ledger alone.

**Cost.** See the design. A refused event's answer now waits for a holder, as a pending one's does. Nodes exchange debts only under rules 8.
