# A consumer loops on a compacted topic of dead letters

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** The topic refused a letter without a key, and the consumer started again for ever, without naming the cause.

**Cause.** A letter has its record's key, or none.

**Fix.** After that refusal, a letter without a key gets its record's place for one. Any other failure names the topic.

**Cost.** None measured.

**Test.** `TestRealBrokersTakeDeadLettersWithoutKeysInACompactedTopic`.
