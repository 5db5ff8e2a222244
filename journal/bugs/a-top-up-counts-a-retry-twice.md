# A top-up counted a retry twice

State: fixed

An event was saved at 12:00, and sent again at 12:07 with that time, as a duplicate. The shard forgot its ID at 12:10, and lost its pending events at 12:11. The export had the row at 12:07, so the top-up took it for a lost event,
and the count was one too high, with no flag.

**Cause.** A top-up trusts the IDs of all times after the latest that the shard has forgotten. That time came from first tries alone.

| Option | Verdict |
| --- | --- |
| Keep every ID six minutes longer | 60% more memory for IDs, always, by calculation. |
| Let a retry raise the time under which its ID is forgotten | The same number decides which live events are too late, so one retry would refuse others' events. |
| Keep a second such time, only for top-ups | One sender that stamps its retries anew would rule out every top-up, also from right files. |
| **Log a second ID for the retry** | Chosen. It is made from the first and the retry's minute. Expiry, the hold, snapshots and doubling need no new code. |

**Fix.** A live or streamed duplicate adds that ID if its time is later than all that will be forgotten with its first try. A retry with its first try's time never does. A top-up looks for both IDs.

If the retry itself was lost, it came after the state from which the shard goes on. That state has the first ID, unless the two were over `remember_ids` apart, when a live retry counts again too.
A row whose time no try had is a wrong file, and nothing can tell it from a lost event.

**A live correction was left out.** It is a duplicate too, but it returned before the second ID was logged. A tester found that by reading, and the count was again one too high. It now takes the same path.

**A lost retry in its ID's last minute** needed [a fix of its own](a-top-up-counts-a-lost-retry-twice.md).

**What stays.** A try that never arrived may have a time before the gap in which its retry was lost. The row is then of another period, and only an event that has a mark of its own is missed by name.
So the manual asks for the time of a try that reached Lately. This was found by reading.

**Tests.** `TestATopUpKnowsARetryWhoseFirstTryIsForgotten`, `TestATopUpKnowsALiveCorrectionWhoseFirstTryIsForgotten` and `TestATopUpKnowsAStreamsResendWhoseFirstRecordIsForgotten`.
