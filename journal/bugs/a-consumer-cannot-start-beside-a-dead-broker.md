# A consumer often can't start beside one dead broker

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** With one of three `--brokers` gone, 5 of 16 starts ended after 10 seconds.

**Cause.** One attempt to connect could take all of the request's 10 seconds.

**Fix.** An attempt gets 2 seconds, so the client goes on to the next address. All of 25 starts then succeeded.

**Cost.** A broker that needs over 2 seconds for a connection and its TLS handshake can't be reached.

**Test.** `TestBrokersAreFoundBesideOneWhoseMachineIsGone`.
