# A shadow value with `over` failed the other values with `over`

State: fixed

All of a check's hops share their rounds. If the list of a shadow hop lay on a silent shard, the first round lasted until the timeout. No member was asked, so the hops that callers rely on failed, and the check with them.
[The earlier fix](a-shadow-value-failed-a-second-hop.md) had left this case.

| Option | Verdict |
| --- | --- |
| Rounds of their own for shadow hops | They need a second plan, and a check's hops share one turn at their list's owner. A member of both kinds would be read twice. |
| Shadow hops after the others | One more round trip for every such check, also with no fault. |
| Fail the shadow hop once the other reads are done | It would lose about half of the races in a healthy cluster. |
| **Fail it at half of the timeout** | Chosen. A failed read is an existing path, and no answer relies on the timer. |

**Fix.** Once only reads of shadow values hold a round up, they have until half of the timeout. That also goes for the second round of a check that saves, since a racer may call for a third.
A read that brings the check's event is still awaited, as it would be without the shadow value.

**What went wrong.** The list of such checks was first cleared only when the earliest was due. With a job's context whose deadline was an hour away, a client kept half an hour of answered checks. A tester found that by reading.
The list now drops those before it grows.

**Tests.** `TestServedValuesAreTheSameWithShadowValuesAsWithout` ([shadow values in spare time](../shadow-values-in-spare-time.md)) and `TestAnsweredChecksAreNotKeptUntilTheirShadowsDeadline`.
