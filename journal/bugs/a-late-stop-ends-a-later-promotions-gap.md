# A late report of a stop ended a later promotion's gap

State: fixed

**What happened.** It was found by reading. B replaces A, and later C replaces B. Only then does A's last node read the archive, and report that A has stopped. The report reached C, whose gap stopped growing, though B might still be acknowledging events.

**Cause.** The command names no source. Its sender took any cluster that descends from B, as a report of a loss must. C needed no address of B's for that, since a client follows a promotion by itself.

A second way was open even to a client that is pinned to one lineage. That refused new calls after a fork, but a command that was under way went on to the new cluster.

| Option | Verdict |
| --- | --- |
| Name the source in the command, and keep it in each shard | It needs new rules and new state, and so would not help during an upgrade. |
| **Send it only to B's nodes** | Chosen. Every connection names its lineage, so a client that stays in B's can reach no other. |

**Fix.** The node sends the command only if the cluster that answers has the nodes of the promotion that replaced it. A pinned client's commands now end when it leaves its lineage, which also holds for the steps of an erasure, a vouch, a consumer and a follower.
C's gap needs `lately vouch`, as it did: A had not stopped when B was replaced. A node of the sixth release still sends its report as before.

**The other reports.** `ExtendLoss` only adds a gap, so any descendant may take it. `ExtendUnsealedLoss` names its standby. A vouch names the end of the loss that it has read. A note of a stop lies in its own timeline's folder.

**Tests.** `TestALateReportOfAStopEndsNoLaterPromotionsGap`, with real nodes, and `TestAPinnedCommandDoesNotFollowAPromotion`.
