# Clients of 063c2de get a burst's answers with no flag

State: fixed

Found by a code review.

**How it shows.** A new primary or a stand-in answers a burst. A client of protocol version 2 gets a count that may be short, and it is complete.

**Cause.** `outbox.append` (`internal/requests/outbox.go`) clears `MayMissConcurrent`, which that version doesn't know.

**Fix.** That protocol is deleted, on both sides. A node refuses the second release's clients at the handshake, and a client its nodes, each with the reason. An incomplete answer
in the flag's place was the other choice, but it would keep code that only a release before the last one needs.

Its nodes are not refused as peers, since their reply to a dial doesn't say which release they run. Its data and backups still open.

**Test.** `TestOldReleasesClientsAndNodesAreRefused` (`internal/proof/e2e`). The test of consumers that are upgraded now starts from the last release.

**Cost.** Programs that were built with the second release must be built again, and its clusters can't be upgraded to this one while they serve.
