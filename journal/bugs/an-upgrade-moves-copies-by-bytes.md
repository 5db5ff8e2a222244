# An upgrade moves copies while older nodes may move them back

State: fixed

Found by an independent tester, before a release had it, with the planner's test fleet.

**How it showed.** Three of six nodes had an eighth of the others' memory. The first upgraded node that led the catalog moved 111 copies. The catalog changes hands during a rolling upgrade, and the planner of release a680ff8b counts copies, so it would move them back.
Moves can't be paused until all nodes are upgraded.

**Fix.** Bytes count from rules 7 on. The switch starts a new plan, with surveys of all nodes.

**Test.** `TestCopiesArePlacedByBytesOnlyOnceAllNodesAreUpgraded` in `internal/cluster/placement`.
