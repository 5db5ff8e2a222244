# A rollback creates an empty cluster on lost volumes

State: open

Found by an independent tester.

**How it shows.** All volumes are lost, so the pods wait and calls are refused. An upgrade then fails, and Helm rolls back to its first revision. The Job runs `lately init` again, and all 100 cards that had an event answered 0, complete, in 3 of 3 runs. Argo CD and `helm template` render that Job every time.

**Cause.** `.Release.IsInstall` in `deploy/chart/templates/init.yaml` is tested when a revision is rendered, and a rollback applies the stored manifest. `lately init` can't tell lost volumes from new ones, and a new cluster's answers are complete.

**Fix.** None was tried yet. The best seems to be that a new cluster's windows are incomplete until its history is imported, or an operator says once, outside the manifest, that there is none. A smaller fix renders the time of the install into the Job, which then creates nothing later. That wouldn't cover Argo CD.

**Test.** `TestKnownARepeatedInitJobCreatesAnEmptyClusterOnLostVolumes` in `internal/proof/e2e` runs the Job's command twice. It doesn't run Helm, so a fix in the chart must change its arguments too.
