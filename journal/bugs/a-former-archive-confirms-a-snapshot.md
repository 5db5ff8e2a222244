# A former archive confirms a snapshot

State: open

Found by an independent tester, by reading, and shown in a unit test.

**How it shows.** All volumes are copied while the nodes are stopped for a move to a new archive. Later they go back to those snapshots, and start with the former location. That ends just where they do, so they serve short answers as complete. If they are then given the true archive, their logs may have passed its end, and nothing stops them.

**Cause.** A directory [keeps a start](a-late-mount-hides-a-rollback.md) only if its location was new to it. This one looks like every healthy reboot. An earlier snapshot is caught, since the former archive has more.

| Option | Why not |
| --- | --- |
| Keep every start after a reboot | Each new pod would add a record for each shard to the map's file, for good. |
| Keep the last few | Further reboots hide it again, and the nodes serve until someone corrects the location. |
| Have a move leave a note in the former location | A node is given only the new one, and the former may be gone. |

**What to do.** Delete a former archive once you no longer need its history. Nodes that know it then write nothing there, and the status says so.

**Test.** `TestKnownAFormerArchiveConfirmsASnapshotFromTheMove` in `internal/daemon`.
