# A link sent a node's debts for ever, and no shard had a primary

State: fixed, before any release

**Found by** an independent tester, with 12,000 refused attempts and a clean restart of all nodes. The links carried 2 GB a second.

**Cause.** A link splits a frame's messages over several wire frames, and repeats its head in each. It left the reports out after the first, but not the new [debts](../debts.md). Once those filled a wire frame, no message ever fitted.
The simulator has no such link, so its tests passed.

**Fix.** Reports and debts leave once, in as many wire frames as they need, ahead of the messages. That also bounds a frame when hundreds of shards report at once.

**Test.** `TestLargeReportsAndDebtsLeaveOnceInFramesOfTheirOwnAheadOfTheMessages`, in `internal/eventloop`.

**Cost.** None.
