# A successor calls an unlisted sender's event pending

State: fixed

Found by a review of the code, and reproduced in the simulator.

**How it showed.** A new sender's first check reached a successor before that had committed anything, and got `pending`. Had the sender and both holders then died, no later primary would have missed the sender, or marked the shard.

**Cause.** [The rule for unlisted senders](a-new-senders-pending-events-vanish.md) covered only a primary that serves. A successor admits events earlier.

**Fix.** Until it serves, a primary goes by the roster that its shard has applied. Other senders' events are `unknown`, and are still saved.
Calling every event `unknown` meanwhile would be simpler, but each planned handover would then show in all senders' results.

**Test.** `TestOnlyAListedSendersEventIsPendingDuringAHandover` in the simulator.

**Cost.** A new sender gets `unknown` during a handover's first commit. Those answers were flagged already.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
