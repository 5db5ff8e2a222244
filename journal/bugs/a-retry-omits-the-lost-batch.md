# A retry omits the batch that was lost

State: fixed

**What happened.** While one of a shard's secondaries was away, a lost Forward often left its answer flagged `may_miss_concurrent`. No answer was wrong.

**How it showed.** Three nodes at 15,000 checks a second, with 0.1% loss, had 1 to 15 flagged answers in each second of a node's absence, and next to none with all three up. A log of every retry and gap showed the retry leave on time, and the gap stay open.

**Cause.** Only the first retry sends unconfirmed batches again. The primary took a retry for the first if its wait was no longer than the first wait. But it works the first wait out anew with each batch, so about half the time that had shrunk meanwhile.
The next retry came after a doubled wait, when the answer had left. With both secondaries up, the other one got the batch.

**Fix.** The primary records that it has retried. The same load then had 0 to 3 flagged answers in the seconds without a stall of the machine, in one run.

**Test.** `TestTheFirstRetryBringsTheBatchOfALostForward`.
