# Needless repairs earned further ones

State: fixed

**Found by** `TestABigMerchantIsNotHeldBackWhileItsNodeKeepsUp`, once a change to the tail had shifted its schedule. Without that change, 2 of 24 other seeds failed.

**How it showed.** After a stall of 5 ms, a simulated node's queue stood for 60 ms, and it cut a merchant's checks. Repairs and pings had doubled its packets, though none was lost.

**Cause.** A repair that mends a loss earns three more. But the reply to a needless one repeated the acknowledgements that were waiting beside a sealed answer, and the client took those for a mended loss.

**Fix.** The node leaves such bytes to that answer. A reply that is overdue itself earns nothing, and a client goes by a node's last late answer for a moment. [The design's page](../fuller-forwards.md#repairs-that-fed-a-queue) has the figures.

**Cost.** A packet that is lost right after a late answer is repaired later by that answer's delay, and by at most 10 ms. One of 16 seeds of that story still has cuts.

**Test.** `TestARepairForALateMessageBringsNoSecondCopy` in `internal/wire/datagram`; `TestOneLateAnswerTeachesAClientOfAQueue` and `TestAMendThatIsLateItselfEarnsNoRepairs` in `internal/proof/sim`.
