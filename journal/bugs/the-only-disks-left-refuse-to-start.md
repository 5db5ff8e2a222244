# The only disks left refuse to start after a recovery

State: open

Found by a review of the code.

**How it shows.** Two nodes of three lose power, and the third is recovered. The two boot, learn that they were removed, and stop. The survivor's disk then dies before it has been copied. The two hold every earlier event, but exit with "start it on an empty directory".

**Cause.** A node that has heard of its removal bars its directory, so that [two histories never merge](../never-merge-two-histories.md). No command gets past `errWasRemoved` (`internal/daemon/removed.go`).

**Fix.** None was tried yet. A command could make a backup from barred directories. Its restore would begin a new cluster with a marked gap, so no histories would merge. Until then, keep those directories until the recovered cluster has all its copies, and take a backup.

**Test.** `TestKnownTheOnlyDisksLeftRefuseToStart` in `internal/daemon`. It only restarts the nodes, so a fix by a new command must add that step.
