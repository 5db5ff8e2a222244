# A new primary's flag ends before earlier attempts are back

State: fixed

Found by a review of the manual, and shown by an independent tester.

**How it showed.** After a crash, 20 attempts passed a limit of 10 on answers with no flag, while the sender of the first ten was held up.

**Cause.** `may_miss_concurrent` lasted 3 s after an election, and longer only for shortages that the new primary had seen. Senders try for 30 s.

**Fix.** It lasts 40 s after every election without a transfer, by when each earlier event is saved or marked. The special cases are gone. Until the switch to rules 4, a handover passes on at most 33 s of it, since older nodes refuse a frame with more.

**Test.** `TestABurstIsFlaggedUntilAPausedSenderHasBroughtItsEvents` and `TestANewPrimaryFlagsAnswersForAsLongAsEarlierSendersTry` in the simulator. The tester's script required some unflagged answer 5 s after the failure, so it can't pass. `TestABurstIsFlaggedWhileTheSenderOfItsFirstAttemptsIsCutOff` takes its place on real processes, and also waits for an unflagged answer that counts every attempt. The simulator's oracle has lost its excuse for senders that were cut off or paused, and `lately verify` judges races over 25 s instead of 1.5 s.

**Cost.** After a crash, or a restart of the whole cluster, a shard's checks that save after or exclude their event are flagged for 40 s. A planned stop flags nothing.

**A second check.** An independent review ran the tester's script. None of its second ten attempts has an unflagged answer, and the card ends with all 20. The test on real processes is as strict.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
