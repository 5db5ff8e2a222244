# An event's only call got `duplicate` after a switch

State: fixed

**Found by** the judge of `TestAJudgedSealedSwitch`, in one run with a node of each region killed.

The first region saved an event, and its reply was lost. The client sent the batch again, to the promoted cluster, and told its caller `duplicate`. The count was right, but a caller may take that word for a replayed payment.

**Cause.** A shard tells a client's own resend from another caller's by the [claims](../claims.md) of its recent batches, and says when it may have forgotten one. A standby gets the first region's batches inside the commands that
follow the archive, so it has none of their claims, and yet took its memory for whole since its first entry. The client also compared a position of the first region's log with one of the promoted log.

**Fix.** A shard remembers nothing from before the last command that restored it, and a client compares no positions for a call that began in an earlier lineage. Such an event is `unknown`, as after a failover to a new copy.

**Tests.** `TestACopyThatFollowedAnArchiveCannotAttributeItsEvents` and `TestAPositionOfTheFirstRegionAttributesNoDuplicate`.
