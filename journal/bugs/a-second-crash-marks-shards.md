# A second crash within 41 seconds marks shards

State: fixed

Found by a review of the limits, and reproduced in the simulator.

**How it showed.** A primary died with a sender, and restarted. Any other node crashed within the next 35 s. The shard was then incomplete until a repair, also if the crashed node had held nothing. If it had, the `pending` events were lost.

**Cause.** It was listed as a limit, but the time was a choice. A holder kept the dead sender's [deposits](../deposits.md) until they were overdue, and the restarted node counted as crashed until then.

**Fix.** A primary that has been in doubt for 6 s asks for the deposits of earlier epochs, and saves them. A handover begins those seconds again. It doesn't ask at once, or deposits would overtake checks that have waited for the election.

**What is a limit.** If the second node crashes before that, or before the first is back, two voters have lost their memory and a sender is silent. One that had left an event with those two leaves the same traces as one that had not, so the shard must be [marked](../beyond-one-failure.md).
That window is about a second after the first node's return if the sender left no unsaved deposit, and up to about 12 s if it did. It stays 35 s while the shard refuses the events, or if [only a query has brought one](a-hint-that-is-saved-early-makes-a-duplicate.md).
Before the fix, on three nodes under HTTP checks, one run each, crashes 1 s apart marked 2 of 12 shards, and 8 or 20 s apart none.

**Test.** `TestASecondCrashSoonAfterTheFirstLosesNothingAndMarksNoShard` in `internal/proof/sim`.

**Cost.** A check with `exclude_event` whose sender reaches the new primary only after those 6 s finds its event saved, and its answer is incomplete.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
