# An unclean election loses records that no consumer had seen

State: fixed

Found by an independent tester.

**How it showed.** An election cut 20 records while the consumer restarted. The card had 10 of 30, trusted.

**Cause.** Such records leave no trace but the new leader's epoch.

**Fix.** On a topic that allows unclean elections, the consumer warns at its start, and marks every change of a leader. Shards then keep the new epoch, so that an idle partition isn't marked at each restart. An election that an operator forces on another topic still can't be told from a clean one.

**Test.** `TestAnElectionThatMayHaveBeenUncleanIsFlaggedOnce`.

**Cost.** On such a topic, a clean election needs a repair too.
