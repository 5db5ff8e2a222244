# A false release of a sealed region was never flagged

State: fixed

**Found by** an independent reader of the [sealed switch](../a-sealed-switch.md), from a limit that the manual stated.

A region archives its seals, and is then cut off from the archive and the standby. The standby opens with no gap. An operator in the first region takes the standby for lost, and runs `lately release --standby-is-off`.
Both regions now save events, and the promoted cluster called its short answers complete until an old node read the archive, which may be never. Before seals, the same mistake was flagged until a vouch.

**Fix.** [The archive decides](../a-sealed-switch.md#the-way-back) whether a seal is used or revoked. A release is refused if the promotion has begun to open, or if it can't reach the archive.

**The first fix fell short.** The promotion waited 30 seconds for most of the old catalog to note its stop, and otherwise gave every shard the gap. A false release was unflagged during that wait, and for good if the commands were killed in it.

**Tests.** `TestASealedRegionThatIsCutOffStaysSealed`, `TestNoReleaseLiftsASealFromWhichShardsHaveOpened` and `TestASealIsNeverBothUsedAndRevoked`.
