# A rollback creates an empty cluster on lost volumes

State: fixed

Found by an independent tester.

**How it showed.** All volumes are lost, so the pods wait and calls are refused. An upgrade then fails, and Helm rolls back to its first revision. The Job runs `lately init` again, and all 100 cards that had an event answered 0, complete, in 3 of 3 runs. Argo CD and `helm template` render that Job every time.

**Cause.** `.Release.IsInstall` in `deploy/chart/templates/init.yaml` is tested when a revision is rendered, and a rollback applies the stored manifest. `lately init` can't tell lost volumes from new ones, and a new cluster's answers are complete.

**First fix, which failed twice.** The Job's schema came from a hook that only an install runs, and a second hook of the same name emptied it before a rollback. `helm rollback --no-hooks` skips that, so 100 cards answered 0, complete, again. And Kustomize refuses two objects of one name, so Flux could not install the chart.

**Fix.** The schema still comes from a hook that only an install runs. Every upgrade now has that ConfigMap as an ordinary, empty object, which Helm adopts, and keeps through a rollback. Helm applies it before it deletes the first Job, so a Job that Helm creates again finds no schema, whatever the flags. That leaves a Job that someone deleted, followed by a rollback from revision 1 to itself: a hook under another name covers it, by setting `$LATELY_NO_NEW_CLUSTER`. A render that can't reach the cluster has no Job. In each case `lately init` only waits for a cluster, and names the restore.

An independent tester upgraded from the sixth release's chart, whose ConfigMap still had its schema, and a rollback without hooks created an empty cluster again. An upgrade now empties that one too, with a hook, since Helm can't adopt it.

| Option | Why not |
| --- | --- |
| Render the install's time into the Job | Argo CD renders anew each time, and a rollback soon after the install would still pass. |
| Make the Job a `post-install` hook | With `--wait`, Helm runs it only once the nodes are ready, which they never are without it. |
| Have a `post-install` hook delete the schema | Without `--wait`, that runs before the Job. |
| Keep the finished Job through upgrades | An install after an uninstall would find it, and never run. |
| Refuse a rollback unless the cluster answers | It would also block the rollback of an upgrade that has stopped the nodes. |
| Record the creation in the Kubernetes API | The pods have no access to it. |
| Flag every new cluster until its history is imported | Every first install would need a further step. |

**Tests.** `TestInitWithAnEmptySchemaFindsAClusterAndCreatesNone` in `internal/proof/e2e`, and the chart's test in `internal/proof/kube`, which installs through Kustomize and makes both rollbacks. Argo CD and Flux themselves were not run.

**Cost.** Users of Argo CD or `helm template` run `lately init` by hand. The ConfigMaps outlast an uninstall. A Job that was deleted by hand, in a release that was never upgraded, still gets its schema from `helm rollback lately 1 --no-hooks`: that command applies exactly what an install does. So does the sixth release's first revision, if every upgrade since has had `--no-hooks` too. A first revision from an earlier chart still has the old Job.
