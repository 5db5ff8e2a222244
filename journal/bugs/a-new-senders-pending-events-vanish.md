# A new sender's pending events vanish with no mark

State: fixed

Found by an independent tester.

**How it showed.** A gateway connected while its primary's commits stalled, and three checks got `pending` beside flagged answers. Then everything crashed, or only the primary and the gateway did and the deposit's holder was drained. The card had 0 attempts, trusted.

**Cause.** The entry that listed the sender died with its events. So the next primary missed nobody in its roll call, and neither marked the shard nor took the departing holder's early report.

**Fix.** An event is `unknown` until the shard has logged its sender. A check now waits for that during a roll call too. [A departing holder](counted-attempts-vanish-when-copies-move.md) has its deposits saved in any case.

A successor [made the same mistake](a-successor-calls-an-unlisted-senders-event-pending.md) during its handover.

**Test.** `TestASenderThatTheLogLacksGetsNoUnflaggedAnswer` in the simulator.

**Cost.** A new sender's first check during a roll call waits for a commit, for up to half of its timeout.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
