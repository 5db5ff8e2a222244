# Two clients draw one salt, and both are told "saved"

State: fixed

Found by the simulator, in one of about 60,000 seeds.

**How it showed.** One client saved an event. Another sent the same event later, lost the reply, sent it again, and was told `saved` where `duplicate` was due. The event counted once.

**Cause.** A shard knows a client's own retry by [the batch's salt](../whose-duplicate.md), which has 15 bits. Both clients had drawn 6,490. So this happens to 1 in 32,767 of the duplicates that come from another client and also need a retry. Every release with salts has it.

**Fix.** Under rules 7 a salt has 47 bits, which costs a batch five bytes and a check's operation six. The event's bytes are equal by definition, so nothing else in a batch could tell the two clients apart.
A wide salt begins as a narrow one does, and goes on with a zero where the count of updates would be. No valid batch has that count, so old logs keep their meaning, and a shard that still has rules 6 refuses the batch before its log.
A look at the claims for each duplicate of a first try would have caught this seed, but not one whose first try is lost.

**Test.** `TestAnotherClientsRetryIsADuplicateThoughTheirNarrowSaltsAreEqual` in `internal/store`, and `TestSaltsOfBothWidths` in `internal/wire/codec`. The simulator's oracle excuses no second `saved`.
