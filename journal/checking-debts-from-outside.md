# Checking the eighth release's live path from outside

**Result.** At commit d18f75ea, no acknowledged or `pending` event was lost or doubled, and every attempt that a primary had counted ended saved or marked.

An independent tester's load and checker, which were written for the seventh release, recorded each call of two Go clients, of the nodes' HTTP interface and of a gateway. Every node had a network namespace of its own.

| Nodes | Faults | Calls |
| --- | --- | --- |
| 3 | 6: senders die after refusals, in a handover and before a stop of all; pauses | 81,857 |
| 5, in three zones, with objects on disk | 21: senders die with a zone or with every process; pauses; doubled packets | 109,238 |
| 14, in three zones | 17: senders die with a zone or during a move; pauses; lost datagrams | 43,511 |

Five more runs had only the fault that [debts](debts.md) are for: primaries refuse events, their senders die, and a node is paused. In three such runs, 1bcdac62 lost 99, 254 and 162 counted attempts with no flag. The new code lost none.

## The alarms

| Alarm | How often | What it is |
| --- | --- | --- |
| An overloaded check gets 503 | 15 in the first three runs | [open](bugs/replies-that-mislead.md) |
| `own_event` with no resend | 2 | [open](bugs/needless-flags-that-remain.md) |
| A primary's answer lacks an `unknown` attempt that it had counted | 3 | In the two whose record was kept, the attempt was 4.5 minutes late when it was refused, and had passed the limit of 5 by the later answer. That answer had `may_miss_concurrent`. 1bcdac62 didn't show this in its three runs. |
| `event_unsaved` with no event that the checker could blame | 3 | Not traced. 1bcdac62 showed it 3 times too. |

No run changed a clock or dropped unsynced writes.
