# A standby that a passing burst has filled stays full

State: partly fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A standby had half of its source's memory. A burst filled it, and it stayed full after the burst had expired. Its status and its lag showed that, and `lately promote` failed.

**Cause.** A full node refuses every replay, and only a replay moves a following shard's stamp, so nothing expires.

**Fix.** The refusal names both cures, more `--memory` or `--without-archive`, and the manual gives a standby's size. It doesn't recover by itself.

Admitting replays past the budget would have a small standby killed for its memory. Expiring by the standby's own clock would make it differ from its source. What is left to try is to skip to a later, smaller checkpoint. That must first know that the checkpoint fits, since the load discards the shard.

**Test.** `TestKnownAStandbyThatABurstHasFilledStaysFull` in `internal/proof/e2e` shows it, and follows the cure.

**Cost.** None.
