package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// When a mount goes away, its path leads to an empty folder of the machine's own disk. Objects that were written there would look like a
// healthy archive, and once the mount hides them again nothing would prune the erased keys in them.

// mountID tells mounts apart, also two of one device.
type mountID struct{ device, number uint64 }

// followMount fails if the directory is no longer on the mount that had its objects, unless the new one has some too, as after a remount.
// A directory that was emptied or deleted in place is still on its mount.
func (d *directory) followMount() error {
	path, err := filepath.Abs(d.root)
	if err != nil {
		return err
	}
	now, err := mountOf(path)
	for ; errors.Is(err, fs.ErrNotExist); now, err = mountOf(path) { // the root always exists
		path = filepath.Dir(path)
	}
	known := d.mount.Load()
	if err != nil || known != nil && *known == now {
		return err
	}
	if known != nil {
		entries, err := os.ReadDir(d.root)
		if err := unlessMissing(err); err != nil {
			return err
		}
		if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && e.Name() != "lost+found" }) {
			return fmt.Errorf("%s is empty, and on another file system than before, so nothing is written there; mount it again, or use a new location", d.root)
		}
	}
	d.mount.Store(&now)
	return nil
}
