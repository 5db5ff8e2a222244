# A shard forgets to wait for vouch

State: fixed

Found by a code review, and its second form by an independent tester. In both, a repair alone made old windows complete, with an erased card back.

| How | Cause | Fix | Test |
| --- | --- | --- | --- |
| A shard was recovered with no copy left. | It accepted the loss under the first rules, which have no mark for undone changes. | The recovery's entry sets the rules first. | `TestAShardThatIsRecoveredEmptyWaitsForVouch` |
| A shard had over 64 losses after a restore. | The mark was merged with other old losses, into a kind that a repair ends. | From rules 4, it is never merged. | `TestManyLossesDoNotEndTheWaitForVouch` |
