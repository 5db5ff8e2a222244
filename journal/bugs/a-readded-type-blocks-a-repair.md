# A repair was refused soon after a type was dropped and added again

State: fixed

**Found by** `TestAnyPathGivesTheRightNumberAcrossDoublings`, in 2 of 100 seeds. It needs no doubling.

The repair said that its events "were saved before, with other times", and proposed a longer one.

**Cause.** A repair looks for later retries: the shard then remembers more of the files' IDs than its spans have room for. Dropping an entity type drops its ledger, and leaves its IDs for `remember_ids`.

**Fix.** The search skips an added type's updates up to the end of the dropped ledgers.

**Test.** `TestARepairSoonAfterATypeWasDroppedAndAddedAgainFindsNoRetry`.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
