package bucket

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// revalidate makes a network file system ask its server whether a directory has changed, and if so drop the listing that it has cached.
// By default NFS keeps one for up to a minute, which would renew a region's lease after a promotion has ended it.
func revalidate(dir string) error {
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_FORCE_SYNC, unix.STATX_MTIME|unix.STATX_CTIME, new(unix.Statx_t)); err != nil {
		return &fs.PathError{Op: "statx", Path: dir, Err: err}
	}
	return nil
}

// mountOf gives only the device before Linux 5.8.
func mountOf(path string) (mountID, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat); err != nil {
		return mountID{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return mountID{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Mnt_id}, nil
}
