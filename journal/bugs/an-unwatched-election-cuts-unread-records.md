# An election that no consumer watches cuts unread records

State: open

Found by an independent tester.

**How it shows.** No consumer runs, and the topic's `unclean.leader.election.enable` is off. An operator forces an election, or Kafka 4.1 holds one, and it cuts off records that nobody has read. Answers lack them, and are complete.

**Cause.** Kafka has lost acknowledged records, and its log then equals that after a clean election: a new epoch begins where the old one ends. [The replicas in sync](a-topics-settings-are-read-only-once.md) tell the two apart only while they change.

**Why it is open.** Flagging every unwatched election would cost a repair whenever the brokers restart beside a stopped consumer. A gap in an idempotent producer's sequence would show some cuts, but only if that producer goes on without a new epoch. Neither was built.

**Test.** `TestKnownAnUnwatchedElectionCutsUnreadRecords` in `internal/tools/backfill`.
