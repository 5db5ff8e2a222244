# Pending events are lost with the zone of their sender and their primary

State: partly fixed. The loss of one machine or zone loses no `pending` event, and that of more still has no flag

Found by three independent testers.

**How it showed.** Fifteen attempts got `pending` with trusted answers, and their gateway and primary were killed together. 50 s later the card had 1 attempt of 16, trusted, and 19 passed a limit of 10. The same happened if the gateway was only paused, or if its token was revoked while its zone was cut off.

**Cause.** Only those two processes knew the events, and the new primary's timer took a sender's silence for having nothing to bring. The manual had been changed to call that a limit.

**Fix.** [Deposits](../deposits.md). The tester's card now has all 16 attempts. A gateway that is cut off with its primary reaches no secondary, so it says `unknown` and flags its answers. The tester's case of the revoked token therefore gets no `pending` event to lose, and the second test below takes its place.

**Not changed.** A node that is cut off from its peers and then dies takes along the attempts that it answered over HTTP meanwhile. They were `unknown` and flagged, and no packet about them could leave the machine. Failing those checks would give later answers the same counts.

**What is open.** If the copy with the deposit dies too, as in a power cut of the whole region, the last events are lost, and the timer still ends the flags (`TestKnownPendingEventsThatDieWithAllTheirHoldersLeaveAFlag`).
The primary can tell: a listed sender is absent, and two voters are not intact. It could then log a span of all entities. But a clean restart of the whole cluster and its gateways looks the same, and would leave every answer incomplete until a repair.
So a node must first record on its disk that it stopped cleanly, with no unsaved deposit, and count as intact for that. Rosters must also tell which senders have ever saved after.
They list every gateway, service and node, so each power cut would otherwise flag even a cluster whose checks all save first. Neither is built.

**Test.** `TestPendingEventsOutliveTheirSenderAndTheirPrimary`, `TestAnEventIsNotPendingUntilASecondCopyHasIt`, `TestFlagsLastWhileACopyIsKnownToHoldDeposits` and `TestASlowOrFrozenSecondaryDelaysFewChecks` in the simulator.

**Cost.** Twice the operations for a check that saves after. It needs rules 6 and a new client or gateway.
