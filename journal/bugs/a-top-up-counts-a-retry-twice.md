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

**What stays.** The manual said that any try's time will do. It now asks for that of the first try to arrive, because of two cases.

- An outage of under a minute doesn't stop the expiry of IDs. So a retry that is lost in it, in its first try's last minute, leaves neither ID. A throwaway seeded test counted such a row twice in 2 of 180 top-ups when retries came
  up to 9 minutes 50 seconds later, and in none of 397 up to 8 minutes. To end that, every ID must be kept a minute longer. That retry would count again live too, if its sender repeated it after the outage.
- A try that never arrived may have a time before the gap in which its retry was lost. The row is then of another period. Only an event that has a mark of its own is missed by name. This was found by reading.

**Tests.** `TestATopUpKnowsARetryWhoseFirstTryIsForgotten`, `TestATopUpKnowsALiveCorrectionWhoseFirstTryIsForgotten` and `TestATopUpKnowsAStreamsResendWhoseFirstRecordIsForgotten`.
