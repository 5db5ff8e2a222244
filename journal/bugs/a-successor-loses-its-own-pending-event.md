# One crash loses a pending event just after a handover

State: fixed

Found by an independent tester.

**How it showed.** A node restarted and took a shard back. It answered an HTTP check with `pending` and `"role": "quorum"`, and was killed. The event never counted, and the card's count was one short and trusted, in 7 of 7 runs with round trips of 8 ms.

**Cause.** A node's own client is no second holder of an event, so it [waits for the commit](../a-node-waits-for-its-own-commit.md). It did so only if the answer's role was `primary`. But a successor admits events as soon as it has won, and answers as one of a quorum until its first entry commits.

**Fix.** The client waits whenever a node of its machine has admitted the event, whatever the role. The same test of the role had let such a successor say `pending` while its secondaries were silent. That now depends on whether the copy leads.

**Test.** `TestANodesCheckWaitsForASuccessorOnItsMachine` in `client`.

**Cost.** Those few checks wait for a commit, as the node's others do.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
