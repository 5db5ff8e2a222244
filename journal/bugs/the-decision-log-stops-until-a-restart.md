# The log of decisions stops until a restart, or drops small lines as too large

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** After its topic was created again, or its right to write came late, a gateway logged 0 of 40 later decisions. With a `max.message.bytes` of 128 KiB and a pause of the brokers, 25 or fewer of 3,000 short lines arrived.

**Cause.** The client never adopts a topic's new ID, and keeps a refusal of its producer ID for good. Kafka's limit is on a batch. The consumer's letters had a cure for each, and the gateway had its own, simpler code.

**Fix.** Both use `internal/producer`, which sends a refused batch in halves, and after any other error tries once more with a new client.

**Cost.** While the brokers refuse everything, a gateway connects anew once a second.

**Test.** `TestNoChangeOfATopicLosesALaterDecision`.
