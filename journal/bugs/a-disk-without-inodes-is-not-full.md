# A disk with no inodes left is not seen as full

State: open

Found by an independent tester.

**How it shows.** With no inodes left, events went on until they had spent the reserves, and then all checks failed.

**Cause.** `ManageSpace` (`internal/store/space.go`) goes by free blocks, and `Prepare` (`internal/store/wal/maintenance.go`) swallows `ErrFull`. A quota has the same effect.

**Lead for a fix,** untried. Count the free space as 0 from a failure to make a file until a success.

**Test.** `TestKnownADiskThatTakesNoNewFileIsFull` in `internal/store`.
