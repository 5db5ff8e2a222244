# With several consumers, an unclean election cuts records that one had seen, with no flag

State: fixed

Found by an independent tester.

**Steps.**

1. Start three nodes, and `kfake` brokers with a data folder and a topic of one partition. Send one record for each of 20 cards, and copy the folder, as a follower that stops.
2. Start a consumer, let it catch up, and start three more.
3. Make fetches fail while offsets can still be listed. Send 20 more records, and wait 5 s.
4. Start the brokers from the copy, with a new leader epoch, and let fetches work. After 15 s send 40 records of another card.

**Expected.** An error in the log, and incomplete answers.

**Seen.** The group forms again, and the partition goes to another consumer. All four keep running and none logs an error. Each card answers 1 of 2, complete, with a normal lag.
It showed in 6 of 6 runs with four consumers, and in 1 of 2 with two, where it was the run in which the partition moved. With one consumer the period is flagged, in 3 of 3.
These brokers forget the group at the election. Apache Kafka, which was not tried, would keep it, but a consumer also leaves its group whenever a failed fetch ends its session.

18b4357 flags no unread records at all: the fix is incomplete.

**Cause.** `Feed.NoteEnds` (`internal/tools/consume/unread.go`) compares `seenEnds` only for the partitions that are assigned now. The consumer that saw the end no longer checks it, and the new owner has seen none.

**Fix.** A consumer goes on checking an end that it has seen, whoever has the partition. It marks a loss on every shard at once, with a stretch that moves no offset, and forgets the end only then.

**Sibling.** A loss that the owner had noticed waited in its queues, and was dropped if the partition was revoked before the next command.

**Test.** `TestAnUncleanElectionIsFlaggedThoughThePartitionMoves` in `internal/tools/backfill`.

**Cost.** Rules 4. The new owner's answers are complete until the former one's next heartbeat, which is normally a second.
