# A clean stop drops the unsaved events of a copy that has moved

State: fixed

Found by a review of the code, which noticed that `--safe-to-stop` ignored `holds_unsaved_events`. It was reproduced in the simulator.

**How it showed.** A shard that was short of memory counted and refused an event, and the sender died. The shard moved off both nodes that knew the event. They were safe to stop, and were restarted. The event was never saved or marked.

**Cause.** A stopping node wrote the [deposits](../deposits.md) of its present copies to its disk, and not those that a moved copy had left. And `--safe-to-stop` looked only at majorities, though after `drain --no-wait` a node may never start again.

**Fix.** A stopping node keeps the deposits of all shards. A drained node is not safe to stop while it holds unsaved events.
Other nodes still are: under load each always holds some, and a restart, which may be the cure for full memory, loses none. To replace a node's disk counts as that node's failure.

**Tests.** `TestANodeKeepsTheUnsavedEventsOfAMovedCopyThroughACleanStop` in the simulator, and `TestADrainedNodeIsNotSafeToStopWhileItHoldsUnsavedEvents`.

**Cost.** A drained node becomes safe to stop a few seconds later, or about 35 if a shard refuses the events.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
