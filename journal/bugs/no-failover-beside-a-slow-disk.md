# A failover never ends beside a slow disk

State: fixed

Found by an independent tester.

**How it shows.** With a primary dead and fsyncs of 1.1 s on a survivor, about 50 elections were won in 40 s, and nothing was saved.

**Cause.** A commit may wait for two fsyncs, and `tickPrimary` (`internal/replica/lead.go`) resigns after 2 s without one. Each new epoch keeps the disk busy.

**Fix.** A primary waits for a commit three times as long as its election took, between 3.2 and 8 s, since an election needs at least one fsync of the slowest disk in a majority. A copy whose vote waits for its fsync neither polls nor answers polls, so no new election voids one that is under way.

**A failed try.** With the lower limit left at 2 s the failover ended, but primaries that had been elected quickly still resigned now and then. The first version also left a copy deaf to polls for good, if its node learnt of a clone while its vote waited for the fsync. A run of new simulator seeds found that, and `TestACopyWhoseVoteWasDroppedAnswersPolls` in `internal/replica` shows it.

**Test.** `TestAFailoverEndsBesideSlowDisks` in `internal/proof/sim`.

**Cost.** A primary whose log links break resigns after 3.2 s in place of 2, or later if its election was slow.
