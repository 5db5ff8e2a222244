package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"strings"

	"github.com/latelydb/lately/internal/store/disk"
)

const (
	nameFormat  = "%08x-%016x.pages"
	draftSuffix = ".draft"

	// spareName is the last checkpoint removed, kept for the next one to
	// overwrite. Freeing its blocks would stall the log's syncs for milliseconds
	// where the file system tells the device about free space.
	spareName = "spare"
)

func (r Ref) name() string { return fmt.Sprintf(nameFormat, r.Group, r.Serial) }

func parseName(name string) (ref Ref, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &ref.Group, &ref.Serial)
	return ref, err == nil && ref.name() == name
}

// Path returns where the file is, once it is published.
func (r Ref) Path(dir string) string { return filepath.Join(dir, r.name()) }

// Draft is a file that gets its final name once it is whole and durable.
type Draft struct {
	fs   disk.FS
	path string // the final one
	file disk.BulkFile
}

// NewDraft starts a file of any contents, over the blocks of the last one removed. The caller must Publish or Discard it.
func NewDraft(files disk.FS, dir string, ref Ref) (*Draft, error) {
	if err := files.MkdirAll(dir); err != nil {
		return nil, err
	}
	path := ref.Path(dir)
	// The old name must be gone for good before the bytes change.
	if files.Rename(filepath.Join(dir, spareName), path+draftSuffix) == nil {
		if err := files.SyncDir(dir); err != nil {
			return nil, err
		}
	}
	file, err := files.Create(path + draftSuffix)
	if err != nil {
		return nil, err
	}
	return &Draft{files, path, file}, nil
}

func (d *Draft) Write(data []byte) (int, error) { return d.file.Write(data) }

// Publish makes the file durable under its final name. If it fails, the file is either absent or whole.
func (d *Draft) Publish() error {
	err := d.file.Finish()
	if err == nil {
		err = d.fs.Rename(d.path+draftSuffix, d.path)
	}
	if err != nil {
		d.remove()
		return err
	}
	return d.fs.SyncDir(filepath.Dir(d.path))
}

// Discard deletes the file.
func (d *Draft) Discard() {
	d.file.Abandon()
	d.remove()
}

// remove may fail: Scrub takes what is left.
func (d *Draft) remove() { _ = d.fs.Remove(d.path + draftSuffix) }

// Create starts a checkpoint file. The caller must Commit or Abort it.
func Create(files disk.FS, dir string, cluster [16]byte, group uint32, serial uint64, meta []byte) (*Writer, error) {
	d, err := NewDraft(files, dir, Ref{group, serial})
	if err != nil {
		return nil, err
	}
	w, err := NewStreamWriter(d, cluster, group, serial, meta)
	if err != nil {
		d.Discard()
		return nil, err
	}
	w.file = d
	return w, nil
}

// Open opens a committed checkpoint. If there is none, the error matches fs.ErrNotExist.
func Open(files disk.FS, dir string, cluster [16]byte, group uint32, serial uint64) (*Reader, error) {
	ref := Ref{group, serial}
	path := ref.Path(dir)
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	r, err := newReader(io.NewSectionReader(file, 0, math.MaxInt64), cluster, path)
	if err == nil && r.ref != ref {
		err = fmt.Errorf("%s: %w: it holds %s", path, disk.ErrDamaged, r.ref.name())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.file = file
	return r, nil
}

// List returns the committed checkpoints, ordered by group and serial number.
func List(files disk.FS, dir string) ([]Ref, error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var refs []Ref
	for _, name := range names {
		if ref, ok := parseName(name); ok {
			refs = append(refs, ref)
		}
	}
	return refs, err
}

// Remove takes a checkpoint away, if it exists. A power cut before the next
// Create may bring it back. Its file is kept for reuse until Scrub, so a Reader
// that is still open may then report damage.
func Remove(files disk.FS, dir string, group uint32, serial uint64) error {
	path := Ref{group, serial}.Path(dir)
	err := files.Rename(path, filepath.Join(dir, spareName))
	if errors.Is(err, disk.ErrFull) {
		err = files.Remove(path)
	}
	return unlessMissing(err)
}

// Scrub durably deletes the spare, and every file and draft that the caller doesn't hold. It goes on after an error.
func Scrub(files disk.FS, dir string, isHeld func(Ref) bool) error {
	return removeIf(files, dir, func(ref Ref, _ bool) bool { return !isHeld(ref) })
}

func removeIf(files disk.FS, dir string, isUnwanted func(ref Ref, isDraft bool) bool) error {
	names, err := files.List(dir)
	err = unlessMissing(err)
	for _, name := range names {
		final, isDraft := strings.CutSuffix(name, draftSuffix)
		if ref, ours := parseName(final); name == spareName || ours && isUnwanted(ref, isDraft) {
			err = errors.Join(err, unlessMissing(files.Remove(filepath.Join(dir, name))))
		}
	}
	return errors.Join(err, unlessMissing(files.SyncDir(dir)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// RemoveDrafts deletes the unfinished and removed files of an earlier process, and
// makes the names of its finished ones durable. Call it at start-up, before Create.
func RemoveDrafts(files disk.FS, dir string) error {
	if err := files.MkdirAll(dir); err != nil {
		return err
	}
	return removeIf(files, dir, func(_ Ref, isDraft bool) bool { return isDraft })
}
