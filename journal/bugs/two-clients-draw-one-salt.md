# Two clients draw one salt, and both are told "saved"

State: open

Found by the simulator, in one of about 60,000 seeds.

**How it showed.** One client saved an event. Another sent the same event later, lost the reply, sent it again, and was told `saved` where `duplicate` was due. The event counted once.

**Cause.** A shard knows a client's own retry by [the batch's salt](../whose-duplicate.md), which has 15 bits. Both clients had drawn 6,490. So this happens to 1 in 32,767 of the duplicates that come from another client and also need a retry. Every release with salts has it.

**Fix.** None yet. The salt must get wider, in the log's batches and in the operation that saves a check's event, which needs new rules on both. The event's bytes are equal by definition, so nothing else in a batch can tell the two clients apart.
A look at the claims for each duplicate of a first try would have caught this seed, but not one whose first try is lost.

**Test.** `TestKnownAnotherClientsRetryWithTheSameSaltIsADuplicate` in `internal/store`. The simulator's oracle excuses a second `saved` only if both callers have sent that event under the salt with which it was first logged, and counts those cases.
