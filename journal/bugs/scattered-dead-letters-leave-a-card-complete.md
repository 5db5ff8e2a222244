# All of a card's payments are dead letters, and it answers 0

State: fixed

Found by an independent tester.

**How it showed.** Every twelfth record had an invalid amount, and all were of one card. It had 0 of 100, trusted.

**Cause.** Only ten dead letters among 100 were marked.

**Fix.** Each invalid record marks the objects that its readable values don't rule out, for the entities that it names (`internal/tools/consume/missed.go`). Early records and reused IDs mark their entities. Those no longer form runs, so they no longer flag other entities, and the tally of conflicts is deleted. [Late records](scattered-late-records-leave-a-card-complete.md) followed later.

A record with no readable key is [ambiguous](../ambiguous-records.md): it flags its objects for all entities and raises an alert, until a repair or `--unreadable-is-junk`. Stopping the consumer was rejected, since `--dead-letter` asks to go on. An ordinary loss was rejected, since one test message would cost a repair.

**Test.** `TestOneDeadLetterFlagsOnlyWhatItWouldHaveUpdated`, `TestARecordWithNoReadableKeyAlertsUntilItIsCalledJunk`, `TestAnySplitOfATopicGivesTheSameCountsAndFlags`.

**Cost.** One command to each shard that a poll's dead letters concern. Without `--unreadable-is-junk`, one broken record flags every entity until someone acts.
