# A restore to a moment after a promotion reads the replaced region

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A standby was promoted without its archive, and saved 40 events. A restore to a moment after those had none, and called that complete. Another tester got the wrong region from a wrong clock on the machine that ran `lately promote`.

**Cause.** `OpenSource` chose the timeline by the time of its first catalog object. That was when the archive returned, or what the operator's clock said.

**Fix.** It goes by the promotion's time, which the nodes have stamped in the map. A moment between that and the promoted cluster's first checkpoints is refused, and the message names the moments that work. Reading the old timeline up to the promotion was rejected, since that gives another moment than the one asked for.

**Test.** `TestARestoreToAfterAPromotionNeverReadsTheReplacedRegion` in `internal/proof/e2e`, which failed before.

**Cost.** One more read for each promotion in the archive.
