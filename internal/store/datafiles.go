package store

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store/checkpoint"
)

// A data file holds a shard's objects with `store: disk`, for one range of hashes. It never changes: a merge writes another in its place.
// A checkpoint lists the data files that it needs, so a new one counts only once the log names such a checkpoint.

// dataFiles counts each data file's users, which are checkpoints, open descriptors and writers.
type dataFiles struct {
	// deleting is held while an unused file loses its name. A transfer may bring a file of the same name again.
	deleting sync.Mutex

	// mu is never held during a call to the disk.
	mu    sync.Mutex
	users map[checkpoint.Ref]int
	lists map[uint64][]engine.File // by checkpoint
	// unused files are overwritten by the next merges, since freeing their blocks can stall the log's fsyncs.
	unused []checkpoint.Ref
}

func (s *Store) dataDir() string { return filepath.Join(s.config.Dir, "data") }

func dataRef(group shardmap.ShardID, id uint64) checkpoint.Ref {
	return checkpoint.Ref{Group: uint32(group), Serial: id}
}

func (d *dataFiles) hold(ref checkpoint.Ref) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.users[ref]++; d.users[ref] == 1 {
		d.unused = slices.DeleteFunc(d.unused, func(other checkpoint.Ref) bool { return other == ref })
	}
}

func (d *dataFiles) release(ref checkpoint.Ref) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.users[ref]--; d.users[ref] == 0 {
		delete(d.users, ref)
		d.unused = append(d.unused, ref)
	}
}

// holdFor keeps a checkpoint's files until releaseFor.
func (d *dataFiles) holdFor(c Checkpoint, files []engine.File) {
	for _, file := range files {
		d.hold(dataRef(c.Group, file.ID))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lists[c.Serial] = files
}

func (d *dataFiles) releaseFor(c Checkpoint) {
	d.mu.Lock()
	files := d.lists[c.Serial]
	delete(d.lists, c.Serial)
	d.mu.Unlock()
	for _, file := range files {
		d.release(dataRef(c.Group, file.ID))
	}
}

func (d *dataFiles) of(c Checkpoint) []engine.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lists[c.Serial]
}

func (d *dataFiles) anyUnused() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.unused) > 0
}

// spareUnusedData makes the oldest unused file, if there is one, the directory's spare. That deletes the last spare.
func (s *Store) spareUnusedData() error {
	d := &s.data
	d.deleting.Lock()
	defer d.deleting.Unlock()
	d.mu.Lock()
	if len(d.unused) == 0 {
		d.mu.Unlock()
		return nil
	}
	ref := d.unused[0]
	d.unused = d.unused[1:]
	d.mu.Unlock()
	return checkpoint.Remove(s.config.FS, s.dataDir(), ref.Group, ref.Serial)
}

func (d *dataFiles) isHeld(ref checkpoint.Ref) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.users[ref] > 0
}

func (s *Store) deleteUnusedData() error {
	d := &s.data
	d.deleting.Lock()
	defer d.deleting.Unlock()
	d.mu.Lock()
	d.unused = nil
	d.mu.Unlock()
	return checkpoint.Scrub(s.config.FS, s.dataDir(), d.isHeld)
}

// deleteUnusedDataIfShort keeps unused files from making the disk look full.
func (s *Store) deleteUnusedDataIfShort(needed int64) error {
	if !s.data.anyUnused() {
		return nil
	}
	if free, err := s.config.FS.Free(s.config.Dir); err != nil || free > needed+8*s.log.SegmentBytes() && !s.Space().Full {
		return err
	}
	return s.deleteUnusedData()
}
