# A brisk rolling restart is taken for an unclean election

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** With two replicas, and a clean stop within a second of the other's return to sync, all answers became incomplete after two or three restarts.

**Cause.** The consumer compared two samples of the replicas in sync, and missed the state between them.

**Fix.** Unless the topic allows it, an unclean election follows an epoch with no leader. So the next epoch after a leader's is clean, if the brokers have told the topic's setting.

**Cost.** A consumer that may not read the topic's settings, or that misses an epoch, still flags such a restart.

**Test.** `TestTheNextEpochAfterALeadersIsCleanUnlessTheTopicMayAllowOtherwise`.
