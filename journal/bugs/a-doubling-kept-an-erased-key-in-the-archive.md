# A doubling kept an erased key in the archive

State: fixed

An independent tester found it in release 1bcdac62. After two switches within one retention, of which the second doubled the shards, the first region's checkpoints stayed for a whole retention after the doubling.
With the default, an erased key could stay for 14 days in place of 7.

**Cause.** Earlier timelines were pruned with the present number of shards. One with fewer had no checkpoints for the others, so it never seemed to reach the horizon, and the timeline before it was kept.

**Fix.** Each earlier timeline's number of shards comes from its own catalog.

**Cost.** One more read for each earlier timeline that is still needed, at each pruning.

**Tests.** `TestADoublingKeepsNoTimelineBeyondTheRetention`.
