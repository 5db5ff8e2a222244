# A former archive confirms a snapshot

State: fixed, and what remains is [a limit](../inherent-limits.md)

Found by an independent tester, by reading.

**How it showed.** All volumes are copied while the nodes are stopped for a move to a new archive. Later they go back to those snapshots, and start with the former location. That ends just where they do, so they serve short answers as complete. When they were then given the true archive, their logs had passed its end, and nothing stopped them.

**Cause.** A directory [kept a start](a-late-mount-hides-a-rollback.md) only if its location was new to it. This one looks like every healthy reboot. An earlier snapshot is caught, since the former archive has more.

| Option | Verdict |
| --- | --- |
| Keep every start after a reboot | Each new pod would add a record for each shard to the map's file, for good. |
| Keep the last few | Further reboots hide it again. |
| **Keep the four that follow the longest silences of a shard's log** | After a rollback the silence spans all that was lost. After one machine's reboot it is the time between two writes. |
| Compare those at every start | A node that was down while the time was set back could be barred for it. So only a location that is new to the node is compared with them. |
| Have a move leave a note in the former location | Not built. The directory remembers that place, so this would catch some cases. But the node would write where its operator no longer names, with the new place's credentials, and the former may be gone. |

**Fix.** A second reader built the third option. The nodes now stop once they get the true archive.

**The limit.** Until then the volumes, the flags and the archive are those of a cluster that was stopped, never moved, and has rebooted. That must serve. Delete a former archive once you no longer need its history: nodes that know it then write nothing there, and the status says so.
A shard forgets the start after four later reboots that each follow a longer silence. Only one such shard is needed to stop a node.

**Test.** `TestAFormerArchiveHidesNoRollbackFromTheTrueOne` in `internal/archive/crosscheck`, and `TestWrongLocationsHideNoRollbackFromTheTrueArchive` in `internal/proof/e2e`.
