# During an upgrade, one outgrown node stops all events for ever

State: fixed

Found by an independent tester, in the unreleased change that [sets copies aside](../outgrown-nodes.md).

**How it showed.** The data grew past a node's memory while it was stopped for its upgrade. It returned as the new release, beside two nodes of the old. After all the data had expired, every event was still refused.

**Cause.** The node set its copies aside under rules 7, so its data no longer expired. Primaries tell their sizes only from rules 8 on, so it replaced no copy either. Old primaries went by its full memory.

**Fix.** A node sets its copies aside only from rules 8 on. Until then it applies its logs, and its data expires.

**Test.** `TestUnderRules7ANodePastItsBudgetStopsNoWritesOnceTheDataHasExpired` in `internal/proof/sim`.

**Cost.** Until the upgrade ends, a returning node can [take more than its budget](a-returning-node-outgrows-its-memory.md) from the logs, as in release 1bcdac62.
