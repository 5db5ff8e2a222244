# A rebuild waits although it fits

State: fixed

Found by an independent tester, before a release had it, with the planner's test fleet.

**How it showed.** A dead node's shards stayed at two copies for good, in five ways.

| Case | Cause | Fix |
| --- | --- | --- |
| 30% of the data expired. | A shard is as large as its largest copy, and the dead node's last survey never aged. The first test had killed a node that was never surveyed. | A dead node's survey is dropped. |
| So it did, beside a survivor that was under half full. | Only a change in a node that is over half full starts a new plan. | A waiting rebuild is also judged by how full the nodes would be with it. |
| The cluster was 81% full, and the operator added the node that the status asked for, or one like the dead. | The new node would be past 80% too, so the status asked for another. | The limit is 80%, or 3 points above the median node if that is more, and at most the 85% at which any node takes no copy. |
| The node that it asked for had a small budget. | The figure left out that such a budget has a larger reserve. | It includes that. |
| Another zone was 81% full and uneven. | A move there counted as part of the rebuild, and couldn't begin while the shard lacked a copy. | Only the nodes that may take the dead one's place count. |

The fullest node was weighed as the measure, on paper. One crowded disk would then let every rebuild fill a survivor to 85%.

**Test.** `TestAWaitingRebuildBeginsOnceItFits`, `TestTheNodeThatAWaitingRebuildAsksForIsEnough` and `TestARebuildDoesNotWaitForAnotherZoneThatIsCrowded` in `internal/cluster/placement`.

A drain [waited for such a rebuild too](a-waiting-rebuild-stops-a-drain.md).
