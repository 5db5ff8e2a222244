# Two regions give trusted answers at once

State: fixed

Found by independent testers, in release de77b3aa.

**How it showed.** In three ways. A region that was cut off from its archive answered 2 of 22 payments as complete, a minute after the promotion, and saved more. A standby that a recovery had made obsolete was promoted without the archive, and both regions then served for good, though both reached the archive. So did a second promoted standby.

**Cause.** A node stopped only when it read, in the archive, a map that descended from its own. Being unable to read changed nothing, and nor did a successor of any other lineage.

**Fix.** A region with a standby serves only under [a lease](../a-lease-between-regions.md), which a promotion ends and waits out. A promotion that can't do that is refused unless the operator says that the old region is off. Apart from that, a node stops for any later timeline in its archive, and reports what it has saved since the two lineages parted. A promotion's gap no longer ends by itself if another standby has announced itself. Refusing an obsolete standby outright was rejected: after the loss of the region and the archive it is all that is left, and its gap is flagged.

**Test.** `regionlease_test.go` in `internal/proof/e2e`, `TestNoNodeServesOnceAPromotionHasOutlastedTheLease` in `internal/archive/lease`, and `TestAPromotedStandbyGivesUpALineageThatItDoesNotDescendFrom` in `internal/cluster/shardmap`.

**Cost.** A promotion waits 24 seconds. A region that loses both its standby and its archive stops after 20, until `lately release`.
