# One node's retention prunes the archive for all

State: fixed

Found by a review of release a680ff8b.

**How it showed.** A standby was given the first region's archive and key, as the manual asked, and a shorter `--archive-retention`. After its promotion it deleted that region's history, with no note. One node of a cluster did the same whenever it led the catalog.

**Cause.** The catalog's primary pruned by its own flag.

**Fix.** Under rules 7 the map has the retention, and nothing is pruned without it. It begins as the longest of the nodes' flags, and changes only when every node answers with the same new value. A promoted standby takes the value from the first region's archived catalog, and records its own flag beside it, so that only a later change of that flag counts. The status names the nodes that differ.

An independent tester found that a recovery's only survivor agreed with itself, so its stray flag pruned the history that the recovery had just left behind. A cluster that has given a node up now needs three nodes for a change.

| Option | Verdict |
| --- | --- |
| Always the longest flag | One forgotten flag would keep erased keys for the default week. |
| A command that sets it | Deployments that change the flag, as the chart does, would silently stop working. |
| Whatever all nodes agree on | A standby's nodes agree with each other, and would still prune the first region's history. |

**Test.** `TestAPromotedStandbyKeepsTheRetentionUntilItsFlagChanges` in `internal/proof/e2e`, and `TestTheRetentionChangesOnlyIfEveryNodeSaysSo` in `internal/cluster/health`.

**Cost.** A change waits for a node that is down. To put a promoted cluster's own, differing flag in force, restart its nodes with the inherited value first, as the status says. Until an upgrade has switched to rules 7, the catalog's primary still prunes by its own flag.
