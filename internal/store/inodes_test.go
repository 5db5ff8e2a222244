package store

import (
	"testing"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
)

// inodeless is a file system with free blocks that can be made to refuse new files.
type inodeless struct {
	disk.FS
	refuses bool
	refused int
}

func (f *inodeless) admit(path string) error {
	file, err := f.Open(path)
	if err == nil {
		return file.Close()
	}
	if f.refuses {
		f.refused++
		return disk.ErrFull
	}
	return nil
}

func (f *inodeless) Create(path string) (disk.BulkFile, error) {
	if err := f.admit(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path)
}

func (f *inodeless) Allocate(path string, size int64) error {
	if err := f.admit(path); err != nil {
		return err
	}
	return f.FS.Allocate(path, size)
}

func TestADiskThatTakesNoNewFileIsFull(t *testing.T) {
	files := &inodeless{FS: disk.NewMem(1)}
	s, _ := bootstrap(t, files)
	if err := s.ManageSpace(nil); err != nil || s.Space().Full {
		t.Fatalf("an empty disk gives %v, %+v", err, s.Space())
	}
	files.refuses = true
	for i := range replica.Index(2) {
		s.Log().Rotate()
		s.SaveEntry(0, &replica.Entry{Position: replica.Position{Epoch: 1, Index: i + 1}, Data: []byte("event")}, 0)
		if _, err := s.Sync(); err != nil {
			t.Fatal(err)
		}
		_ = s.ManageSpace(nil) // the space is measured whether or not it fails
	}
	if files.refused == 0 {
		t.Fatal("the store needed no new file")
	}
	if !s.Space().Full {
		t.Errorf("%d files were refused, and events are still taken", files.refused)
	}
	files.refuses = false
	if err := s.ManageSpace(nil); err != nil || s.Space().Full {
		t.Errorf("a disk that takes files again gives %v, %+v", err, s.Space())
	}
}

// A primary must not wait for its log to need a file: it saves no map, so after a schema change it takes no events.
func TestAnIdleDiskThatTakesNoNewFileIsFull(t *testing.T) {
	files := &inodeless{FS: disk.NewMem(1)}
	s, _ := bootstrap(t, files)
	for _, files.refuses = range []bool{false, true, false} {
		if err := s.ManageSpace(nil); err != nil || s.Space().Full != files.refuses {
			t.Errorf("a disk that refuses files (%v) gives %v, %+v", files.refuses, err, s.Space())
		}
	}
}
