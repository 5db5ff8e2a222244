# A load across a recovery reported success

State: fixed

A review of the code and an independent tester found it in release 1bcdac62. A shard lost two copies during a load, and was recovered from a third that was behind.
The load went on and said that it had loaded 600,000 rows. After the vouch, 7% of the keys had no row, trusted.

**Cause.** Imports, fills, repairs, top-ups and erasures each compared the shard's last recovery in their own way, and the load, which came later, did not. The fill compared it in one
request and marked its object complete in the next, so a recovery between the two left the object complete, and a second run found nothing to do.

**Fix.** The command that ends a job names the history on which the job began, and the shard refuses any other. [The design](../cures-and-histories.md) has the form and what else was weighed.

**Cost.** Six bytes in the last command of a job. A load asks each shard two more questions.

**Tests.** `TestALoadThatMeetsARecoveryFailsAndIsFlagged` under rules 7 and 8, `TestARecoveryJustBeforeAFillsEndLeavesItsObjectIncomplete`, and `TestAShardEndsNoJobThatBeganOnAnotherHistory`.
