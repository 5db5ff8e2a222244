# Running nodes write a second archive beneath a mount that has gone

State: fixed

Found by two independent testers, in release 1bcdac62.

**How it showed.** The archive's mount went away under running nodes. They archived every shard into the empty mount point, and the status said nothing. Once the mount was back, nothing pruned that copy, and a restore of it had a row that was erased.

**Cause.** Nodes begin an emptied archive again, and an empty mount point looked the same. A node also went on writing its log there until its next look for the catalog.

**Fix.** A directory remembers the mount on which it last had objects. On another mount it takes a write only if it has objects there too, as after a remount. One that was emptied in place is still on its mount, and is begun again as before.
Comparing the folder's inode would have refused one that was deleted and made anew, and comparing only the device misses a bind mount.

**Test.** `TestNothingIsWrittenBeneathAMountThatHasGone` in `internal/archive/bucket`. With a real bind mount, the nodes wrote no file beneath it, and the status named the archive.

**Cost.** One `statx` for each object that is written.
