# A quiet sender misses the switch to rules 6

State: fixed

Found by an independent tester.

**How it showed.** Ten seconds after an upgrade, a gateway's event was `pending` with no deposit, and died with its machine. Another's event with an unknown amount left the card's sum trusted.

**Cause.** A client goes by the rules in its own map, which it refreshes every 30 s. A node announces new rules, but only on the connections that it had at the switch, and only along with a reply.

**Fix.** A client with rules 5 asks for the map's version on each new connection. Once it has heard of a newer map, its checks wait for their commits until it has that. A check whose event has an unknown value fetches the map first.
Announcing the version on every new connection would have had a whole fleet's clients fetch the map after each restart of a node.

**Test.** `TestAClientThatHasYetToLearnOfDepositsWaitsForTheCommit` in the simulator, and `TestAClientWithOldRulesFetchesTheMapBeforeItSendsAnUnknownValue` in `internal/client`.

**Cost.** Under rules 5 only: a few checks wait for a commit whenever the map changes.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
