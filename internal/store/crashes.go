package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// A panic in an entry must end the process, since the shard is half changed. The next start would apply the same entry, on every copy.
// So an Applier first notes which entries it was working on. The next process applies those one at a time, and if one panics again,
// later processes of the same build refuse it. That copy then stops, and the node serves its other shards.

// ErrEntryPanics is a task's error if one of its entries has crashed this build twice.
var ErrEntryPanics = errors.New("an entry has crashed this node twice")

// Crash says which entries of a group an Applier was working on when it panicked.
type Crash struct {
	Group       shardmap.ShardID
	First, Last replica.Index
	// Epoch is that of the one entry, if that has panicked by itself after an earlier crash. Otherwise it is zero.
	Epoch replica.Epoch
	build uint64
}

// A note is an empty file in the crashes directory, whose name has the numbers. So it needs no block of a full disk.
const crashName = "%d-%d-%d-%d-%d"

func (s *Store) crashDir() string { return filepath.Join(s.config.Dir, "crashes") }

// loadCrashes deletes the notes of entries that a checkpoint has passed.
func (s *Store) loadCrashes(copies []Copy) error {
	names, err := s.config.FS.List(s.crashDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		var c Crash
		if _, err := fmt.Sscanf(name, crashName, &c.Group, &c.First, &c.Last, &c.Epoch, &c.build); err != nil {
			continue
		}
		if slices.ContainsFunc(copies, func(held Copy) bool { return held.Checkpoint.Group == c.Group && held.Checkpoint.Base.Index < c.Last }) {
			s.crashes = append(s.crashes, c)
		} else if err := s.config.FS.Remove(filepath.Join(s.crashDir(), name)); err != nil {
			return err
		}
	}
	return err
}

func (s *Store) noteCrash(c Crash) {
	name := fmt.Sprintf(crashName, uint32(c.Group), c.First, c.Last, c.Epoch, xxh3.HashString(s.config.Build))
	files := s.config.FS
	err := errors.Join(files.MkdirAll(s.crashDir()), files.Allocate(filepath.Join(s.crashDir(), name), 0), files.SyncDir(s.crashDir()))
	if s.config.OnCrash != nil {
		s.config.OnCrash(c, err)
	}
}

// mayCrash reports whether an earlier process has panicked while it had one of a task's entries.
func (s *Store) mayCrash(t *Task) bool {
	return len(t.Entries) > 0 && slices.ContainsFunc(s.crashes, func(c Crash) bool {
		return c.Group == t.Group && c.First <= t.Entries[len(t.Entries)-1].Index && t.Entries[0].Index <= c.Last
	})
}

// RefusedEntry returns the index of a task's entry that has crashed this build twice, or zero.
func (s *Store) RefusedEntry(t *Task) replica.Index {
	for _, c := range s.crashes {
		isIt := func(e replica.Entry) bool { return e.Position == replica.Position{Epoch: c.Epoch, Index: c.First} }
		if c.Group == t.Group && c.build == xxh3.HashString(s.config.Build) && slices.ContainsFunc(t.Entries, isIt) {
			return c.First
		}
	}
	return 0
}

// noteIfPanicking is deferred. It leaves the panic alone.
func (a *Applier) noteIfPanicking() {
	for _, t := range a.running {
		switch {
		case a.alone != nil:
			a.Store.noteCrash(Crash{Group: t.Group, First: a.alone.Index, Last: a.alone.Index, Epoch: a.alone.Epoch})
		case len(t.Entries) > 0:
			a.Store.noteCrash(Crash{Group: t.Group, First: t.Entries[0].Index, Last: t.Entries[len(t.Entries)-1].Index})
		}
	}
}
