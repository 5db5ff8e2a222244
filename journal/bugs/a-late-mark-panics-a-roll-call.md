# A mark that is applied after its roll call has ended makes the node panic

State: fixed

Found by reading the code.

**Cause.** A roll call ends in the heartbeat in which its last sender answers. If the primary had just proposed a mark for that sender, the applied mark listed the sender as silent again. The next repeat of the call then read a call that was nil.

**Fix.** A shard that needs a roll call starts a new one if none is under way.

**Test.** `TestAMarkThatIsAppliedAfterItsRollCallHasEndedStartsAnother`, which panics without the fix.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
