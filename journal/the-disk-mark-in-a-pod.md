# The disk mark in a pod

**Decision.** The chart keeps the mark in an `emptyDir` in memory. A crashed container keeps its mark, and a new pod counts as a rebooted machine. `node.markHostPath` puts it in a `hostPath` instead, for clusters that allow one; only its rendering is tested.

## The problem

The manual asked containers to mount the host's `/run`, and Pod Security `baseline` refuses a `hostPath`. With no mark at all, rolling restarts
worked, but a crash beside a dead node stopped their shards until `lately give-up`.

The mark does two jobs. For safety it must never go back together with the data. For availability it should survive as many restarts as it can.
A missing mark is always safe. The file holds the boot's ID, so it need not be in memory to end with the boot, which made a volume tempting.

## Options

| option | verdict |
| --- | --- |
| `hostPath` | Also survives a new pod on the same machine. Refused by `baseline`. |
| A PersistentVolume that wraps the host's `/run` | Passes the check by going around it, and needs an administrator to make one for each machine. Not tried. |
| The data volume | Unsafe: a snapshot that is restored within one boot has a mark that matches its log. Tried: replaced pods trusted their volumes, and the chart's test fails on that. |
| A second volume | Tools that restore a namespace restore both. The mark is never synced either, so a forced detach could leave an older one. Reasoned about only. |
| An object in the Kubernetes API | The mark is set after every fsync. Written only at a clean stop, it is the unsafe note of [a clean stop without a mark](a-clean-stop-without-a-mark.md), and restoring a namespace brings it back. |
| The container's own files | Safe, but lost in each crash. Tried, by emptying the directory at each start: after a crash beside a dead node, saves failed for all of the 25 s that we waited. |
| **`emptyDir`** | Chosen. In the same scene, the slowest save and check took 0.8 s, in each of three runs. |

## What it costs

Crashes and kills for memory restart the container inside its pod, so they keep the mark. Evictions and upgrades replace the pod, but they are clean
stops, which leave receipts if a peer is down. Two cases are worse than with a `hostPath`:

- A pod stops with both peers up, and one of them dies before its successor has started. Their shards wait for that peer.
- Two volumes of a shard go back to snapshots at once. Marks on the hosts would show that, unless the pods had moved or the machines rebooted. The manual says not to restore volumes.

A machine that reboots while a zone is down still waits for the zone or for `give-up`, wherever the mark is.
