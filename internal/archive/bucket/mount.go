package bucket

import (
	"context"

	"golang.org/x/sys/unix"
)

// Mount identifies the directory that a path leads to. It changes when a volume is mounted there.
type Mount struct{ device, inode uint64 }

// MountOf gives the zero Mount for a directory that is missing, and for an object store, to which it makes no request.
func MountOf(ctx context.Context, b Bucket) (Mount, error) {
	d, isDirectory := b.(directory)
	if !isDirectory {
		return Mount{}, nil
	}
	return await(ctx, func() (Mount, error) {
		var info unix.Stat_t
		err := unix.Stat(string(d), &info)
		return Mount{uint64(info.Dev), info.Ino}, unlessMissing(err) //nolint:unconvert // Dev is narrower on macOS
	})
}
