# A node with a wrong clock marked a debt at once, or dropped it

State: fixed

Found by the simulator, in 6 of 20,000 seeds, before the code was released. The second case was found by reading, while tracing the first.

**How it showed.** A card was incomplete a second or two after a refusal, although its sender still had half a minute to save the attempt.

**Cause.** A [debt](../debts.md) carries the wall time at which it began, and each node that gets it works out its age once. A node whose clock had jumped ahead took the debt for hours old. Once its clock was right and it led the shard, it marked the debt at once.
A former primary also used its own clock to leave out the updates of its old tail that were too late to matter. With a clock that had jumped, it left out all of them, and a counted attempt ended neither saved nor marked.

**Fix.** A primary settles a debt only with a clock that its peers agree with, so it now checks the age again at that moment. A former primary whose clock disagrees goes by the last stamp of its log.

**What failed.** The first fix gave a debt the age 0 if it arrived while the clock disagreed. That mended five seeds, and a sixth then showed the same for the debts that a node reads back at its start.

**Cost.** None.

**Tests.** `TestAHolderWhoseClockHasJumpedLeavesADebtsSenderItsTime` and `TestAFormerPrimaryKeepsItsAttemptsThoughItsClockHasJumped` in `internal/proof/sim`.
