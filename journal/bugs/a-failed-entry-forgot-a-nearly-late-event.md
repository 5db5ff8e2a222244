# A failed entry forgot an event that was nearly too late

State: fixed

**What happened.** A check brought an event that was within a second of being 5 minutes old. The primary counted and admitted it, flagged the answer, and then lost the entry. When the same process led the shard again, its answers lacked that event and had no flag.
Nothing had been promised to the event's own caller, since such an event is never called pending. But an event that the primary refuses does flag its entity, and so should this one.

**How it showed.** One of 10,000 seeds of the simulator: a full disk, a handover, and a handover back within 130 ms. The code was older than the change that made the simulator draw that run.

**Cause.** The updates of a failed entry become hints, unless they might be out of time. That exception is needed for an early event, which would count once it is on time. It also took in the late ones that checks had counted.

**Fix.** A late update is left out only if it was already too late for any check when its entry was opened. [One that is nearly too early](a-failed-entry-forgot-a-nearly-early-event.md) was mended later.

**Test.** `TestAFailedEntrysEventThatIsNearlyTooLateFlagsItsEntity`.
