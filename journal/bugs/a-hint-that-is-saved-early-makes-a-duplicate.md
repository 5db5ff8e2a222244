# A hint that is saved early makes its own sender a duplicate

State: fixed

Found by a search of the simulator, in 1 of 5,000 seeds with roll calls.

**How it showed.** The only call with an event was told `duplicate`. The count was right.

**Cause.** A copy that was moving away had its hints saved while their senders still tried. A shard [knows a sender's own try](../whose-duplicate.md) by its salt, and a hint has none if its query came without the write.
By reading, a sender whose write and deposit were both refused also didn't say that its next try was a resend.

**Fix.** A hint without a salt is saved only once it is overdue. Any try that follows a query counts as a resend.

**Test.** The simulator's seed 2000000001965. It shows only the first cause for certain.

**Cost.** If such a hint's sender has died, its holder's drain, or its shard's doubt, lasts 35 s.
