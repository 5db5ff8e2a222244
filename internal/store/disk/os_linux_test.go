package disk

import (
	"io/fs"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMissingHintIsNoErrorButAFailedWriteIs(t *testing.T) {
	for errno, forgiven := range map[unix.Errno]bool{unix.ENOSYS: true, unix.EOPNOTSUPP: true, unix.EPERM: true, unix.EIO: false, unix.ENOSPC: false} {
		if err := asHint(&fs.PathError{Op: "sync_file_range", Err: errno}); (err == nil) != forgiven {
			t.Errorf("%v became %v", errno, err)
		}
	}
}

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if got := freeBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); got != 40960 {
		t.Errorf("10 fragments of 4 KiB are %d bytes", got)
	}
}
