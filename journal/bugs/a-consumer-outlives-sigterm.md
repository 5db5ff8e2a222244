# A consumer whose coordinator is silent idles, and outlives SIGTERM

State: fixed

Found by an independent tester.

**How it showed.** With a paused broker, a consumer ran for up to 110 s after SIGTERM. With an unanswered join it idled for 70 s, and logged nothing.

**Cause.** The Kafka client waits for a join and a leave under its own context, which nothing cancelled.

**Fix.** The group's client has a context that ends 3 s after its close begins. A session ends, with a warning, once its coordinator has answered no heartbeat or join for 25 s.

**Test.** `TestAConsumerEndsThoughItsCoordinatorNeverAnswers`, `TestOnlyTheCoordinatorsRepliesKeepASessionGoing`.

**Cost.** A rebalance waits 20 s for a slow member, where it waited 60. That member joins again, and nothing is lost.
