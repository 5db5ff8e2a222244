# A primary that returned after 13 minutes marked cards whose attempts were saved

State: fixed, before any release

**Found by** an independent tester, who paused a primary, or cut it off, under ordinary checks.

**Cause.** A deposed primary made a [debt](../debts.md) of every batch whose entry had failed, and dated it when it woke. The senders had long saved those events, but the shard had forgotten their IDs, so they were marked.

**Fix.** Only a batch whose epoch a majority has confirmed becomes a debt, since no other answer can have left. It has the time at which the batch was taken, so a later note that the primary owes nothing ends it.

**Test.** `TestAPrimaryThatWasLongAwayMarksNoEventThatItsSenderHasSaved`, in the simulator.

**Cost.** None.
