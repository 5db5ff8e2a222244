# A restarted node never merged again once its last object had left the disk

State: fixed

**Found by** an independent tester, who tried `store: disk`, took it back, and restarted the nodes.

**How it showed.** Every backup failed with `not_primary`, and an erased key stayed in the checkpoints. After a restart during a paused move back to memory, the node held 114 MiB of a budget of 64, and the whole cluster refused events.

**Cause.** A node started its merges only if the schema had an object on disk, or it had a data file. But a shard that has once used the disk defers updates and owes purges for good, and a restart deletes the data files that no checkpoint lists yet.

**Fix.** Every node runs its merges from its start, and each shard's own state says whether one is due.

**Test.** `TestARestartedNodeWhoseLastObjectHasLeftTheDiskStillPurges` (`internal/proof/e2e`).

**Cost.** A node without objects on disk looks at each of its shards twice a second.
