# An archive that appears late hides a rollback

State: fixed

Found by an independent tester.

**How it showed.** All volumes go back to snapshots, and the nodes boot before their archive's directory is mounted. After the mount they went on with a clean status, and answered with 1,040 of 1,440 events, complete. Their checkpoints superseded the archived ones, so a restore lacked those events too.

**Cause.** A node [compared](../the-archive-as-a-witness.md) its logs with the archive once. The empty mount point contradicted nothing, and the node began a new archive in it.

**The first fix,** in release a680ff8b, compared again whenever the directory's device or inode changed, and kept up to six uncompared starts of each shard. It missed an archive that was copied into place, and every object store.

**Fix.** A node's directory remembers where it last found the archive. If that place is empty at a start, and no disk mark rules out a snapshot, the node treats it as an archive that doesn't answer: it serves, writes nothing there, and compares once two readings of what has appeared agree.
A place that is new to the node may be a move, a typing error, or newer than the snapshot. The node begins an archive there. Unless its disk mark rules out a snapshot, it keeps that start of each shard for all later processes, as it does if the place has an early copy of the archive, or if it has no archive any more. In a place that was empty, it looks for a catalog that is older: every 2 seconds, and in a directory before each write. Every node compares again before it replaces lost objects.
Nothing shows when a copy is complete, so a node under which an archive has appeared goes on comparing, with pauses that double.

**What a second tester found in that.** In each case the node served the snapshot's answers as complete, beside its true archive.

- It kept only the last such start, so a second wrong location hid the first, which a680ff8b had caught. It now keeps all: each needs a reboot and a change of location, so they stay few.
- A start with no `--archive`, or with an early copy of it, was not kept.
- If the archive was copied in while the node was stopped, the node read its own last segments as the archive's end. It now also reads where the logs ended before it began to write there.

A plain restore of such a mixed location gave the snapshot's history. The node's last message now names the `--as-of` that gives the true one. The time at which it began to write there was a wrong guess: after two wrong locations, that restored 68 of 80 events, from checkpoints of the first. It names the moment before its first contradicting entry.

| Option | Verdict |
| --- | --- |
| Only a command begins an archive, with an ID there and in the catalog | It would need no watch. But every deployment turns an archive on, or moves it, by restarting nodes with flags, and those would silently archive nothing. |
| Compare with the remembered place too, after a move | It would bar the nodes of a reinstated cluster, which moves precisely to leave that history. |
| Wait after any restart, with a disk mark too | Built first. It stopped a move to a new volume at the old path, and such a node has nothing to hide. |
| Keep the place in the catalog | Nodes may spell one location differently, and a starting node must decide before the catalog serves. |

**Limits.** A restore can't tell that a location is mixed, so it needs that `--as-of`. A copy that stalls for seconds is written to before its rest arrives; the nodes still stop. [A former archive](a-former-archive-confirms-a-snapshot.md) can confirm a snapshot from the moment of a move, until the nodes get the true one.

**Test.** `TestAnArchiveThatAppearsLateStopsVolumesThatWentBackAndKeepsItsHistory`, `TestWrongLocationsHideNoRollbackFromTheTrueArchive` and `TestANodeArchivesAgainOnceItsMissingArchiveIsBack` in `internal/proof/e2e`. `TestAnEmptyLocationHidesNoRollbackFromTheArchiveThatFollowsIt` and `TestAMoveToANewArchiveNeitherAccusesNorHidesAnythingLater` in `internal/archive/crosscheck`.

**Cost.** An archive that is emptied while all nodes reboot needs a new location. A node that has begun an archive just after a reboot makes those listings from then on.
