package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine"
)

// Merge writes one new data file, from an old one and the updates that memory holds for its range, while the machine goes on applying.
// A crash before the next checkpoint loses only the work.
type Merge struct {
	machine *Machine
	merge   *engine.Merge
	id      uint64
	writer  *dataWriter
	buffer  []byte
	// committed says that the shard reads the new file. What is left is to free the memory.
	committed bool
}

// NextMerge begins a merge for the first of the machines that has one due, or returns nil. Awaited purges go first. pressed says
// that memory is short, which makes smaller gains worth a merge.
func (s *Store) NextMerge(machines []*Machine, wallMs int64, pressed bool) *Merge {
	// The ballast has room for one more file, which a checkpoint must then give back.
	if s.Space().Full && slices.ContainsFunc(machines, func(m *Machine) bool { return m.files.replaced.Load() > 0 }) {
		return nil
	}
	for _, isDue := range []func(*Machine) bool{
		func(m *Machine) bool { return m.files.purges.isAwaited() },
		func(m *Machine) bool { return m.files.purges.anyLeft() || m.Shard.MergeDue(wallMs, false) },
		func(m *Machine) bool { return pressed && m.Shard.MergeDue(wallMs, true) },
	} {
		for _, m := range machines {
			if m.Shard == nil || m.Damage() != nil || !isDue(m) {
				continue
			}
			if merge := m.beginMerge(s.newFileID(), wallMs, pressed); merge != nil {
				return merge
			}
		}
	}
	return nil
}

// MergesAreBehind reports whether merges will free more of the machine's memory than it ordinarily gathers.
func (m *Machine) MergesAreBehind() bool {
	return m.Shard != nil && m.Damage() == nil && m.Shard.MergesAreBehind()
}

// newFileID draws at random, because a transfer takes the file to other nodes.
func (s *Store) newFileID() (id uint64) {
	_ = binary.Read(cmp.Or(s.config.Rand, rand.Reader), binary.LittleEndian, &id) // neither source fails
	return id | 1
}

func (m *Machine) beginMerge(id uint64, wallMs int64, pressed bool) *Merge {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || m.files.merging != 0 {
		return nil
	}
	m.endPurges()
	merge := m.Shard.Merge(id, wallMs, pressed)
	if merge == nil {
		return nil
	}
	m.files.merging = id
	return &Merge{machine: m, merge: merge, id: id}
}

// Written is the size of the new file so far.
func (g *Merge) Written() int64 {
	if g.writer == nil {
		return 0
	}
	return g.writer.Size
}

// Step does one slice. After an error the shard keeps its old file.
func (g *Merge) Step() (done bool, err error) {
	m := g.machine
	if g.committed {
		err = m.withPages(giveUp, func(*engine.Pages) error {
			done = !g.merge.Evict()
			return nil
		})
	} else {
		err = g.write()
	}
	if done || err != nil {
		g.Close()
	}
	return done || err != nil, err
}

func (g *Merge) write() (err error) {
	m, last := g.machine, false
	if g.writer == nil {
		g.writer, err = m.files.create(g.id)
		return err
	}
	g.buffer = g.buffer[:0]
	err = m.withPages(giveUp, func(pages *engine.Pages) (err error) {
		g.buffer, last, err = g.merge.Next(g.buffer, pages)
		return err
	})
	if err == nil && len(g.buffer) > 0 {
		err = g.writer.write(g.buffer)
	}
	if err != nil || !last {
		return err
	}
	if err := g.writer.finish(); err != nil {
		return err
	}
	g.committed = true
	return m.withPages(giveUp, func(*engine.Pages) error { return g.merge.Commit() })
}

// Close gives up a merge that Step hasn't ended.
func (g *Merge) Close() {
	g.writer.discard()
	m := g.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	g.merge.Close()
	if m.files.merging = 0; m.closed {
		m.files.keepOnly(nil)
		return
	}
	m.closeReplacedFiles()
	m.endPurges()
}
