# An election that no consumer watches cuts unread records

State: [a limit](../inherent-limits.md)

Found by an independent tester.

**How it shows.** No consumer runs, and the topic's `unclean.leader.election.enable` is off. An operator forces an election, or Kafka 4.1 holds one, and it cuts off records that nobody has read. Answers lack them, and are complete.

**Cause.** Kafka has lost acknowledged records, and its log then equals that after a clean election: a new epoch begins where the old one ends. [The replicas in sync](a-topics-settings-are-read-only-once.md) tell the two apart only while they change.

**Why it is a limit.** Flagging every unwatched election would cost a repair whenever the brokers restart beside a stopped consumer. A gap in an idempotent producer's sequence would show some cuts, but only if that producer goes on without a new epoch. Neither was built.

**A second reader** agrees, for the records that came after the last consumer had stopped. The records, offsets and epochs that are left are those of a clean election in a topic that got no further record, and a broker's restart causes one of those.

One part is a choice. A consumer that stops has listed an end, usually about a second beyond what it has saved, and [keeps that only in memory](an-unclean-election-cuts-unread-records.md). If the shards kept it, a cut that falls just between the two would be noticed.
A cut below both is noticed already, and one above both can't be. That would only shift the odds, so it wasn't built.

**Test.** `TestAnUnwatchedElectionThatCutsUnreadRecordsLooksLikeACleanOne` in `internal/tools/backfill` compares what imitated brokers and the shards show in both cases.
