# A false release of a sealed region was never flagged

State: fixed

**Found by** an independent reader of the [sealed switch](../a-sealed-switch.md), from a limit that the manual stated.

A region archives its seals, and is then cut off from the archive and the standby. The standby opens with no gap. An operator in the first region takes the standby for lost, and runs `lately release --standby-is-off`.
Both regions now save events, and the promoted cluster called its short answers complete until an old node read the archive, which may be never. Before seals, the same mistake was flagged until a vouch.

**Fix.** A release needs a majority of the old catalog. So `lately promote` and `lately standby` wait until such a majority has noted its stop in the archive, which a node does only after it has reported anything that it saved past the seal.
If that takes over 30 seconds, they give every shard the gap that it would have had without its seal. The cluster serves meanwhile.

**Considered and dropped.** Refusing a release without the archive would leave a region sealed for good if one outage takes the standby and the archive. Flagging until the stops are noted would flag the first seconds of every healthy switch.

**What remains.** A false release within those 30 seconds is unflagged until they end. If both commands are killed in them, it is unflagged until the promotion is run again, as `lately status` asks.
A region that dies just after its seals now costs a vouch and a repair, though nothing was lost.

**Tests.** `TestAFalseReleaseThatNobodyHearsOfFlagsThePromotedCluster`.
