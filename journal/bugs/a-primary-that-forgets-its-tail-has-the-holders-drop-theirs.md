# A primary that forgets its tail has the holders drop theirs

State: fixed

**Found by** the simulator's seed 1000007404926 at `ef196c21`, in a run of new seeds. The code was the same in release 1bcdac62.

**How it showed.** A clone of a primary's disk started during a planned handover. The successor's answers lacked two events that had been called `pending`, and had no flag.
Had their sender died, they would have been lost for good.

**Cause.** In a [planned handover](../../docs/internals/pending.md#a-planned-handover) the primary's last events are only in the tails. A node that hears of its clone, or
finds that it was rolled back, forgets its tail and stops leading. Its unlogged entries then fail. It asked its own tail whether any batch had been in those, found none,
and so took every batch for committed. After a handover it goes on asking for confirmations for a moment, and its next `Forward` told the holders to drop those batches.

**Fix.** A node that forgets its tail ends its part as the tail's primary in the same step. It covers and forwards nothing more, so the holders keep the batches, and the election saves them.

**Cost.** Answers that still await a confirmation on that node are refused at once, and their clients ask another.

**Test.** `TestAPrimaryThatForgetsItsTailInAHandoverHasNoHolderDropIt`
