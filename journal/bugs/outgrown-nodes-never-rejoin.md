# Outgrown nodes that a majority needs never rejoin

State: fixed

Found by an independent tester, in the unreleased change that [sets copies aside](../outgrown-nodes.md).

**How it showed.** Two of three nodes were restarted with 40 MiB too little memory. A minute after all the data had expired, the third held 1 MiB, they still held 134, and every event was refused.
The simulator showed the same for one outgrown node beside a dead one.

**Cause.** A copy that is set aside frees memory only by loading its primary's smaller checkpoint, and it asked for one only if that was past its commit index. A copy that a majority needs logs every entry, so none ever was.

**Fix.** The copy compares with what it has applied, and loads the checkpoint as a damaged copy does, keeping its log and its votes.
Such a fetch also gets some room on a node that has started far past its budget. That node would have refused every fetch, and been stuck in the same way.

**Test.** `TestOutgrownNodesThatAMajorityNeedsRejoinOnceTheDataHasExpired` in `internal/proof/sim`, and `TestANodeFarPastItsBudgetFetchesOnlyToShrinkACopy` in `internal/eventloop`.

**Cost.** A node that is far past its budget holds a second, smaller copy of one shard while it fetches.
