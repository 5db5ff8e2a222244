package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/engine"
)

// purges take erased data out of a machine's data files and checkpoints. Once a purge's merges have ended, Machine.Shrunk asks for a
// checkpoint, which frees the old files. What is owed follows from the shard's state, so a restart or a transfer can't lose it.
type purges struct {
	// These are of type engine.PurgePoint, and change under the machine's lock. saved is that of the last checkpoint.
	begun, awaited, ended, saved atomic.Uint64
	// erasedAt is the stamp of the first entry that may have erased something since the last purge began, or 0.
	erasedAt atomic.Int64
	// isLoaded says that the machine has come from a checkpoint whose erasures, of unknown times, no purge has begun for.
	isLoaded atomic.Bool
	// running is in order, and the machine's lock guards it. since is the erasedAt of its first purge.
	running []purge
	since   atomic.Int64
}

type purge struct {
	upTo     engine.PurgePoint
	erasedAt int64
}

func (p *purges) anyLeft() bool         { return p.ended.Load() < p.begun.Load() }
func (p *purges) isAwaited() bool       { return p.ended.Load() < p.awaited.Load() }
func (p *purges) needsCheckpoint() bool { return p.saved.Load() < p.ended.Load() }

// Purge begins a purge that goes before other merges. isPurged reports whether one of the machine's checkpoints, with its data files,
// holds nothing that was erased before this call.
func (m *Machine) Purge(wallMs int64) (isPurged func(Checkpoint) bool) {
	upTo := m.beginPurge(wallMs, true)
	return func(c Checkpoint) bool { return c.purgedUpTo >= upTo }
}

// PurgeIfDue begins a purge once an erasure has waited so long for one. The wait lets one purge serve many erasures.
func (m *Machine) PurgeIfDue(wallMs int64, wait time.Duration) {
	p := &m.files.purges
	erasedAt := p.erasedAt.Load()
	switch {
	case m.Shard == nil:
	case uint64(m.Shard.LastErasure()) <= p.begun.Load():
		p.erasedAt.Store(0)
	case p.isLoaded.Load() || wallMs-erasedAt >= wait.Milliseconds():
		m.beginPurge(wallMs, false)
	case erasedAt > wallMs: // the clock has been set back
		p.erasedAt.Store(wallMs)
	}
}

func (m *Machine) beginPurge(wallMs int64, isAwaited bool) (upTo engine.PurgePoint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || m.Shard == nil {
		return 0
	}
	p := &m.files.purges
	if upTo = m.Shard.LastErasure(); uint64(upTo) > p.begun.Load() {
		m.Shard.BeginPurge()
		p.running = append(p.running, purge{upTo, cmp.Or(p.erasedAt.Swap(0), wallMs)})
		p.begun.Store(uint64(upTo))
		p.isLoaded.Store(false)
		m.endPurges()
	}
	if isAwaited {
		p.awaited.Store(uint64(upTo))
	}
	return upTo
}

// PurgingSince returns the time of the oldest erasure whose purge is under way, or 0.
func (m *Machine) PurgingSince() int64 { return m.files.purges.since.Load() }

// endPurges ends the purges whose merges are done. It is called under the machine's lock.
func (m *Machine) endPurges() {
	p, purgedUpTo := &m.files.purges, m.Shard.PurgedUpTo()
	for ; len(p.running) > 0; p.running = p.running[1:] {
		if p.running[0].upTo > purgedUpTo {
			p.since.Store(p.running[0].erasedAt)
			return
		}
		p.ended.Store(uint64(p.running[0].upTo))
	}
	p.since.Store(0)
}

// resumePurges follows the load of a checkpoint, and returns how far that is purged.
func (m *Machine) resumePurges() engine.PurgePoint {
	p, purgedUpTo := &m.files.purges, m.Shard.PurgedUpTo()
	p.saved.Store(uint64(purgedUpTo))
	p.ended.Store(uint64(purgedUpTo))
	p.begun.Store(uint64(purgedUpTo))
	p.isLoaded.Store(m.Shard.LastErasure() > purgedUpTo)
	return purgedUpTo
}
