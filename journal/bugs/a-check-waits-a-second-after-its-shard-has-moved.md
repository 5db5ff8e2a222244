# A check waits for a second after its shard has moved

State: fixed

Found by CI's search of the simulator, in 2 of 10,000 seeds with roll calls.

**How it showed.** With no fault, a quiet client's check that saves after took 0.9 s. With a shorter timeout it would have been flagged, and its event `unknown`.

**Cause.** All of the shard's copies had moved, and the client's map was old. Replies had named the new primary, but the deposit went to the former copies, which refused it. So the check waited for the commit, whose acknowledgement it had allowed the node to put off.

**Fix.** A check that must wait for a commit sends an urgent ping, if its shard takes no deposits or its map lacks the primary. The node then puts off no acknowledgement of that connection's earlier writes.

We first made the write itself urgent. The next search found a third seed: under the fifth release's rules, a client learned of a newer map only after its check had left, and so had to wait too. A ping after every failed deposit would be simpler, but would add work in an overload.

A review found that the wait remained if both secondaries moved and the primary stayed. In the simulator, each check of a quiet client then took 40 ms in place of 1, and it never fetched the new map. So the ping also follows a deposit that has met a node without a copy, or whose secondaries can't be dialed.

**Test.** `TestOnlyAPrimaryThatTheMapLacksIsAskedForAPromptCommit` in `internal/client`, `TestACheckIsPromptlyPendingAfterBothSecondariesHaveMoved`, and the simulator's seeds 2000000003279, 2000000004577 and 2000000005884.

**Cost.** Such a check costs up to three more packets, until the client has the new map.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
