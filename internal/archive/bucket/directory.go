package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/store/disk"
)

// directory is a bucket on a file system. A file whose name starts with a dot is the draft of an object.
type directory struct {
	root string
	// mount is the one on which the directory last had the bucket's objects, or nil before any was read or written.
	mount atomic.Pointer[mountID]
}

// Directory returns the bucket at a local path.
func Directory(path string) Bucket { return &directory{root: path} }

func (d *directory) path(name string) string { return filepath.Join(d.root, name) }

// await gives up on a call when the context ends, since a mounted file system may hang.
func await[T any](ctx context.Context, call func() (T, error)) (none T, _ error) {
	if err := threads.Acquire(ctx, 1); err != nil {
		return none, err
	}
	var value T
	done := make(chan error, 1)
	go func() {
		defer threads.Release(1)
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// threads bounds the calls that hang, each of which holds a thread. A restore makes fewer at once, so none of its calls times out in the queue.
var threads = semaphore.NewWeighted(40)

func (d *directory) Put(ctx context.Context, name string, data []byte) error {
	_, err := await(ctx, func() (any, error) { return nil, d.put(name, data) })
	return err
}

func (d *directory) put(name string, data []byte) error {
	if err := d.followMount(); err != nil {
		return err
	}
	folder := d.path(path.Dir(name))
	if err := disk.OS.MkdirAll(folder); err != nil {
		return err
	}
	if err := renameio.WriteFile(d.path(name), data, 0o600, renameio.WithTempDir(folder)); err != nil {
		return err
	}
	return disk.OS.SyncDir(folder)
}

func (d *directory) Get(ctx context.Context, name string) ([]byte, error) {
	return await(ctx, func() ([]byte, error) {
		file, err := os.Open(d.path(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if d.mount.Load() == nil {
			if err := d.followMount(); err != nil {
				return nil, err
			}
		}
		return io.ReadAll(progressReader{ctx, file})
	})
}

func (d *directory) List(ctx context.Context, folder, after string) ([]Object, bool, error) {
	objects, err := await(ctx, func() ([]Object, error) { return d.list(folder, after) })
	return objects, len(objects) == PageSize, err
}

func (d *directory) list(folder, after string) (objects []Object, _ error) {
	err := fs.WalkDir(os.DirFS(d.root), path.Clean(folder), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return unlessMissing(err)
		case entry.IsDir() && name == "lost+found", // which only root may read
			entry.IsDir() && name != "." && name+"/" < after && !strings.HasPrefix(after, name+"/"):
			return fs.SkipDir
		case entry.IsDir(): // WalkDir reads it next
			return unlessMissing(revalidate(d.path(name)))
		case name <= after || strings.HasPrefix(entry.Name(), "."):
			return nil
		case len(objects) == PageSize:
			return fs.SkipAll
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{name, info.Size()})
		}
		return unlessMissing(err)
	})
	return objects, err
}

func (d *directory) Folders(ctx context.Context, folder string) (folders []string, _ error) {
	entries, err := await(ctx, func() ([]fs.DirEntry, error) {
		if err := revalidate(d.path(folder)); err != nil {
			return nil, err
		}
		return os.ReadDir(d.path(folder))
	})
	for _, entry := range entries {
		if entry.IsDir() {
			folders = append(folders, folder+entry.Name()+"/")
		}
	}
	return folders, unlessMissing(err)
}

func (d *directory) Delete(ctx context.Context, names []string) error {
	_, err := await(ctx, func() (any, error) { return nil, d.delete(names) })
	return err
}

func (d *directory) delete(names []string) error {
	newest := map[string]string{} // by folder
	for _, name := range names {
		if err := unlessMissing(os.Remove(d.path(name))); err != nil {
			return err
		}
		newest[path.Dir(name)] = max(newest[path.Dir(name)], path.Base(name))
	}
	for folder, name := range newest {
		if err := d.deleteDrafts(folder, name); err != nil {
			return err
		}
		for folder != "." && os.Remove(d.path(folder)) == nil { // it fails unless the folder is empty
			folder = path.Dir(folder)
		}
	}
	return nil
}

// deleteDrafts removes what crashes have left of the objects before a name, or of all if the folder has no whole one.
func (d *directory) deleteDrafts(folder, before string) error {
	entries, err := os.ReadDir(d.path(folder))
	for _, entry := range entries {
		onlyDrafts := strings.HasPrefix(entries[len(entries)-1].Name(), ".")
		if name, isDraft := strings.CutPrefix(entry.Name(), "."); isDraft && (name < before || onlyDrafts) {
			err = errors.Join(err, unlessMissing(os.Remove(d.path(path.Join(folder, entry.Name())))))
		}
	}
	return unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
