# A consumer reads its topic's settings only when it starts

State: fixed

Found by an independent tester.

**How it showed.** An operator followed the consumer's warning and turned `unclean.leader.election.enable` off. The next clean election still flagged every answer. Turning it on went unnoticed too, and from Kafka 4.1 on, the brokers elect
the last known leader uncleanly with the setting off.

**Cause.** The settings were read once, and were the only evidence of an election that cut off records which nobody had seen.

**Fix.** Each heartbeat and each assignment reads the settings. An election is judged by their value on either side of it. The watcher also follows the replicas in sync, which its metadata already had: an election is unclean if none of the earlier ones is left,
which includes one after a time with none. A reassignment can look like that within one heartbeat, so the replicas must be the same. Whether a broker stamped a record is now read from the record.

**Not taken.** Letting the replicas overrule the setting, to clear an election on a topic that allows unclean ones: a consumer that has just got the partition has seen none of them. Flagging every election that no consumer watched: a rolling restart of the brokers beside a consumer's would cost a repair.

**Test.** `TestAnElectionIsJudgedByTheReplicasInSyncAndByTheSettingOfItsTime` in `internal/tools/backfill`, and `TestAConsumerFollowsTheSettingForUncleanElections` in `internal/proof/e2e`. The rule follows Kafka's source, and no real broker was tried.

**Cost.** One more request to the brokers each second. From Kafka 4.1 on, a partition whose replicas were all down is flagged even if they had stopped cleanly.

**What remains.** With the setting off and no consumer running, an unclean election that cuts off only unread records [leaves no trace but a new epoch](an-unwatched-election-cuts-unread-records.md).
