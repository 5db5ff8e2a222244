package bucket_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/internal/archive/bucket"
)

// A link that leads to another file system stands in for a mount, which would take a privilege.
func TestNothingIsWrittenBeneathAMountThatHasGone(t *testing.T) {
	server, err := os.MkdirTemp("/dev/shm", "lately-test")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(server)) })
	beneath, point := t.TempDir(), filepath.Join(t.TempDir(), "mnt")
	show := func(target string) {
		must(t, os.RemoveAll(point))
		must(t, os.Symlink(target, point))
	}
	for _, root := range []string{point, filepath.Join(point, "in", "a", "folder")} {
		show(server)
		writer, reader := bucket.Directory(root), bucket.Directory(root)
		must(t, writer.Put(t.Context(), "log/1", nil))
		_, err := reader.Get(t.Context(), "log/1")
		must(t, err)

		show(beneath)
		for _, b := range []bucket.Bucket{writer, reader} {
			err := b.Put(t.Context(), "log/2", nil)
			if stray, _ := os.ReadDir(beneath); err == nil || len(stray) > 0 {
				t.Fatalf("without the mount, a write gives %v, and leaves %v", err, stray)
			}
		}
		show(server)
		must(t, writer.Put(t.Context(), "log/2", nil))
		must(t, os.RemoveAll(filepath.Join(server, "log")))
		must(t, os.RemoveAll(filepath.Join(server, "in")))
		must(t, writer.Put(t.Context(), "log/3", nil)) // it was emptied in place
		must(t, os.RemoveAll(filepath.Join(server, "log")))
	}
}
