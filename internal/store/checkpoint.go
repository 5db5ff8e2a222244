package store

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
)

// Checkpoint names a checkpoint file. Serial 0 is the empty state, which needs none.
type Checkpoint struct {
	Group  shardmap.ShardID
	Serial uint64
	Base   replica.Base
	Bytes  int64
	// purgedUpTo is what its machine's Shard.PurgedUpTo was at the cut.
	purgedUpTo engine.PurgePoint
}

// Snapshot is a checkpoint in the making. A task takes it; then Step writes it out
// while the machine goes on applying.
type Snapshot struct {
	Checkpoint
	Machine *Machine
	// Urgent says that commits wait for a follower to load it, so it isn't paced.
	Urgent bool
	// ForPeer says that it is written only because a follower is to load it.
	ForPeer bool
	// Written is Bytes, less the remembered IDs that were on disk already.
	Written int64
	// Pause is called between the pieces of a step.
	Pause pause.Func

	// It is due once the log has grown by dueWithin from beganAt.
	beganAt   replica.Address
	dueWithin atomic.Uint64

	store     *Store
	taken     bool
	catalog   []byte
	ids       idChain
	keptBytes int64
	takenFrom int64 // the machine's Bytes
	files     []engine.File
	// The checkpoint's own file is filled first and committed last.
	writer, idWriter *checkpoint.Writer
}

var pages = sync.Pool{New: func() any { return new([engine.MaxPageBytes]byte) }}

// NewSnapshot prepares a checkpoint of the machine as it will be at the base.
func (s *Store) NewSnapshot(group shardmap.ShardID, m *Machine, base replica.Base) *Snapshot {
	return &Snapshot{Checkpoint: Checkpoint{Group: group, Serial: s.serial.Add(1), Base: base}, Machine: m, store: s, beganAt: s.End()}
}

// DueWithin is how many bytes the log may grow while the snapshot is written. It is zero if something waits for the snapshot.
func (c *Snapshot) DueWithin() replica.Address { return replica.Address(c.dueWithin.Load()) }

// SetDueWithin may be called while another goroutine steps the snapshot.
func (c *Snapshot) SetDueWithin(bytes replica.Address) { c.dueWithin.Store(uint64(bytes)) }

// IsAhead reports whether a larger share of the snapshot is written than the log has used of DueWithin. It is for the caller of Step.
func (c *Snapshot) IsAhead() bool {
	share := min(float64(c.writtenSoFar())/float64(max(c.takenFrom-c.keptBytes, 1)), 1)
	return float64(c.store.End()-c.beganAt) < share*float64(c.DueWithin())
}

func (c *Snapshot) writtenSoFar() (bytes int64) {
	for _, w := range []*checkpoint.Writer{c.writer, c.idWriter} {
		if w != nil {
			bytes += w.Size()
		}
	}
	return bytes
}

func (c *Snapshot) take(m *Machine) {
	c.taken, c.takenFrom = true, m.Bytes()
	if m.Shard == nil {
		c.catalog = m.catalog.Marshal()
		return
	}
	m.snapshot = m.Shard.Snapshot()
	m.closeReplacedFiles()
	c.files, c.purgedUpTo = m.snapshot.Files(), m.Shard.PurgedUpTo()
	c.store.data.holdFor(c.Checkpoint, c.files)
	ids := m.snapshot.IDs()
	if files, from := c.store.planIDFiles(c.Serial, m.savedIDs, ids); files != nil {
		m.snapshot.DetachIDs(from)
		c.ids, c.keptBytes = idChain{ids.Log, files}, engine.IDRange{First: ids.First, End: from}.Bytes()
	}
}

// Step writes one slice. When it is done without an error, the files are durable.
func (c *Snapshot) Step() (done bool, err error) {
	done, err = c.step()
	if !done && err == nil {
		return false, nil
	}
	c.Machine.mu.Lock()
	c.Machine.endSnapshot()
	if err == nil {
		c.Machine.savedIDs = c.ids
		c.Machine.files.noteSaved(c.files)
		c.Machine.files.purges.saved.Store(uint64(c.purgedUpTo))
	}
	c.Machine.mu.Unlock()
	for _, w := range []*checkpoint.Writer{c.writer, c.idWriter} {
		if w != nil {
			w.Abort()
		}
	}
	c.Written = c.writtenSoFar()
	c.Bytes = c.Written + c.keptBytes
	if err != nil {
		// A failed commit may leave a whole file, which no record will name.
		_ = c.store.Remove(c.Checkpoint) // Scrub takes what this leaves
	} else {
		c.Machine.noteSaved(c.Bytes, c.takenFrom)
	}
	return true, err
}

func (c *Snapshot) step() (done bool, err error) {
	space := pages.Get().(*[engine.MaxPageBytes]byte)
	defer pages.Put(space)
	page, last, err := c.nextPage(space[:0])
	if err == nil {
		err = c.store.MakeRoom(len(page))
	}
	if err == nil && c.writer == nil {
		c.writer, err = c.store.create(c.store.checkpointDir(), c.Checkpoint, appendMeta(c.Base, c.ids.files))
	}
	if err != nil {
		return false, err
	}
	w := cmp.Or(c.idWriter, c.writer)
	if w.Pause = c.Pause; len(page) > 0 {
		err = w.Page(page)
	}
	switch {
	case err != nil || !last:
		return false, err
	case w == c.idWriter:
		if err := w.Commit(); err != nil {
			return false, err
		}
	case c.ids.files != nil:
		c.idWriter, err = c.store.create(c.store.idDir(), c.Checkpoint, nil)
		return false, err
	}
	return true, c.writer.Commit()
}

// nextPage also reports whether the page is the last of its file.
func (c *Snapshot) nextPage(dst []byte) (page []byte, last bool, err error) {
	m := c.Machine
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.closed || !c.taken:
		return nil, false, ErrRetired
	case m.Shard == nil:
		return c.catalog, true, nil
	case c.idWriter != nil:
		page, last = m.snapshot.NextIDs(dst)
	default:
		page, last = m.snapshot.Next(dst)
	}
	// Syncing takes long, and meanwhile writes need not heed the snapshot.
	if last && (c.idWriter != nil || c.ids.files == nil) {
		m.endSnapshot()
	}
	return page, last, nil
}

func (s *Store) create(dir string, c Checkpoint, meta []byte) (*checkpoint.Writer, error) {
	s.holdCheckpoint(c)
	return checkpoint.Create(s.config.FS, dir, s.config.Map.Cluster, uint32(c.Group), c.Serial, meta)
}
