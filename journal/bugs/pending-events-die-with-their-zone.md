# Pending events are lost with the zone of their sender and their primary

State: fixed

Found by three independent testers.

**How it showed.** Fifteen attempts got `pending` with trusted answers, and their gateway and primary were killed together. 50 s later the card had 1 attempt of 16, trusted, and 19 passed a limit of 10. The same happened if the gateway was only paused, or if its token was revoked while its zone was cut off.

**Cause.** Only those two processes knew the events, and the new primary's timer took a sender's silence for having nothing to bring. The manual had been changed to call that a limit.

**Fix.** [Deposits](../deposits.md). The tester's card now has all 16 attempts. A gateway that is cut off with its primary reaches no secondary, so it says `unknown` and flags its answers. The tester's case of the revoked token therefore gets no `pending` event to lose, and the second test below takes its place.

**A node that reaches no peer.** Such a node answered ten attempts over HTTP, `unknown` and flagged, and was killed. The twelfth attempt then saw 2, trusted. No packet about them could leave the machine, so the node now fails those checks, and nothing is approved on an attempt that can vanish.
It still answers, flagged, if any secondary has replied to the deposit (`TestANodeThatReachesNoPeerGivesNoValuesForAnAttempt`).
A roll call could have waited for the dead node's own client instead, but that would flag for 40 s after each crash, and still lose the attempts with the node's disk.

**Beyond one failure.** If the copy with the deposit dies too, as in a power cut of the whole region, the last events are lost, and the timer used to end the flags all the same.
The shard now [marks that period for all its entities](../beyond-one-failure.md). The simulator's `lostpending_test.go` has the tests, beginning with `TestPendingEventsThatDieWithAllTheirHoldersLeaveAFlag`.

**Test.** `TestPendingEventsOutliveTheirSenderAndTheirPrimary`, `TestAnEventIsNotPendingUntilASecondCopyHasIt`, `TestFlagsLastWhileACopyIsKnownToHoldDeposits` and `TestASlowOrFrozenSecondaryDelaysFewChecks` in the simulator.

**Cost.** Twice the operations for a check that saves after. It needs rules 6 and a new client or gateway.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
