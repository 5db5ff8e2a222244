# A disk with no inodes left is not seen as full

State: fixed

Found by an independent tester.

**How it shows.** With no inodes left, events went on until they had spent the reserves, and then all checks failed.

**Cause.** `ManageSpace` (`internal/store/space.go`) goes by free blocks, and `Prepare` (`internal/store/wal/maintenance.go`) swallows `ErrFull`. A quota has the same effect.

**Fix.** While the log lacks some of its prepared files though blocks are free, `ManageSpace` tries to make a file of a segment's size. It counts the free space as 0 from a failure until a success. Counting free inodes instead would miss quotas. A real quota was not tried.

**Test.** `TestADiskThatTakesNoNewFileIsFull` in `internal/store`.

**Cost.** One short-lived file a second, while the log lacks files.
