# An unclean election cut unread records with no sign

State: fixed

**Found by** a code review, and shown by an independent tester with brokers that forget a part of their log.

**How it showed.** The consumer's fetches failed while it went on listing the partition's end. Twenty records came, and a follower that lacked them became the leader. The card
answered 10 of 30, complete, with a normal lag.

**Cause.** The new log was compared only with what the shards had taken.

**Fix.** The consumer keeps each partition's last listed end with its leader's epoch, also from one session to the next. When the epoch changes it asks where the old one ends. If
that is below the end that it saw, it marks the period. Until it has the answer, the partition shows as behind.

The first version passed its test and failed on real processes. The first guess was that the new leader's lower end had been listed before its epoch was known, so an epoch's highest
end is kept. That was not it: the new leader didn't know where the old epoch ends, which had been taken for "no cut". Its present end now stands in.

A shard's queue used to drop its pending loss after any command that reached the loss's offset. This loss has no offset, so the queue now drops only the loss that it has sent.

Records whose offsets no running consumer saw can't be noticed: the brokers keep no trace of them.

**Test.** `TestAnUncleanElectionThatCutsOnlyUnreadRecordsIsFlagged` (`internal/tools/backfill`), which also has a clean election.

**Cost.** One request to the brokers at each change of a partition's leader.
