# A reinstatement misses older snapshots

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** Seven nodes go back to snapshots of two times. The four with the later ones are started first, and stop. The operator reinstates them, and starts all with a new archive. After the vouch, about 30 of 400 cards lacked an acknowledged event, complete, from before the period that was printed for the repair.

**Cause.** Every shard marked its loss from the time up to which the barred nodes' own shards were intact. The other nodes never met the old archive, so they had no bar and no time.

**Fix.** A node that is reinstated after a rollback asks all nodes where their logs had stopped before they went on. Once a majority of each shard has answered, it marks from the earliest of those times, and only then serves.
A node that has restarted meanwhile still knows that, since it [keeps what met an empty archive](a-late-mount-hides-a-rollback.md).

Marking from the beginning of time would have needed no question, but makes the operator repair every window. Having each peer widen the period by itself misses a shard that shares no node with a reinstated one.

**Test.** `TestAReinstatementMarksFromAnOlderSnapshotThatWasNeverBarred` in `internal/proof/e2e`, and `TestTheOldestSnapshotIsTakenFromAMajorityOfEachShard` in `internal/daemon`.

**Cost.** One more call to each node, and one more entry in each shard, after such a reinstatement. A copy that replayed no entry at its start knows no time, and then the whole past is marked.
