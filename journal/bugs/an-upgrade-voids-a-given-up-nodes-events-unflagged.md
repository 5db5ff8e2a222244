# After an upgrade, a node that was given up loses its events with no flag

State: fixed

Found by an independent tester, before the release.

**How it showed.** The last release recovered one node of three, and the other two saved 40 events behind the cut. All were then upgraded, and the two returned. All 40 answers were short and complete. Without the upgrade, all 40 were flagged.

**Cause.** The watch for voided logs was deleted, since [a recovery now removes the nodes that it gives up](../never-merge-two-histories.md). But those of an earlier recovery are still members, and an upgrade asks the operator to start or remove them.
An upgraded primary also cleared the map's list of its shard's recoveries, which an old node needs for its own report.

| Option | Why, or why not |
| --- | --- |
| Have the operator remove such nodes first | Their events stay unflagged. |
| Compare the logs with the map at the start | A running node's log is voided by the first message after the cut, before any map arrives. |
| The host notes where a log ended when it deletes it | Chosen. It polls no logs. The node tells every shard, as a removed one does, so it needn't track entity types. |

**Fix.** `legacy_voided.go`, in `internal/replicaset` and `internal/daemon`.
It also needs the recovery to have reached the catalog before the recovered node was upgraded.

**Tests.** `TestNodesThatTheLastReleaseGaveUpHaveTheirEventsMarkedAfterTheUpgrade`, `TestNodesThatTheLastReleaseGaveUpHaveTheirEventsMarkedDuringTheUpgrade` and `TestAVoidedLogIsLostFromWhereTheHistoriesParted`.

**A second cause.** On a busy machine that test failed about one run in ten. The upgraded primary copied the list of recoveries from its own map, which after a crash could be older than the catalog's, and its report then cleared the list.
We first blamed the test's set-up. The primary now takes the list from the shard's state.

**A third cause.** The note was only in memory. A tester killed both nodes 0.2 s after their start, and a card with 20 acknowledged events then had 0, complete, in 2 of 2 runs. A log goes at the survivor's first message, and reports run every 250 ms.
The node now syncs the note to its map file before it deletes the log, and removes it once every shard has been told. `TestGivenUpNodesThatDieBeforeTheirReportMakeItAfterARestart` in `internal/proof/e2e` runs that race.

**Cost.** Such a node's event loop waits for one synced write for each log that it voids. A cluster that began with rules 5 writes none.

`TestNodesThatTheLastReleaseGaveUpHaveTheirEventsMarkedAfterTheUpgrade` and `TestNodesThatTheLastReleaseGaveUpHaveTheirEventsMarkedDuringTheUpgrade` went with [the code that served an older release](../serving-only-the-last-release.md).
