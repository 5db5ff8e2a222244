# Moves and restores overfill nodes

State: open

Found by an independent tester.

**How it shows.** A drain, a rebuild or a join moved copies onto nodes that had no room for them, and their shards refused events from then on. A backup of 601 MiB was restored to a node with `--memory 64MiB`, with exit 0.

**Cause.** `reserve` (`internal/cluster/placement/load.go`) takes a node that has not been surveyed to have room, and such a shard to be empty. Planning starts after 1 s, and a survey takes at least 5. `backup.Restore` never compares the manifest's bytes with the budgets.

**Lead for a fix,** untried. Take an unknown load for no room, survey at once when a move waits, and refuse a restore that doesn't fit before the cluster is created.

**Test.** `TestKnownANodeIsGivenNoCopiesBeforeItsSurvey` in `internal/cluster/placement`; `TestKnownARestoreThatDoesNotFitIsRefused` in `internal/proof/e2e`.
