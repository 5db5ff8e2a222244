package store

import "sync/atomic"

// purges take erased data out of a machine's data files. A purge merges each file that may hold some, and Machine.Shrunk then asks for
// a checkpoint, which frees the old files. One purge ends before the next begins, so frequent erasures can't starve any file.
type purges struct {
	// These count purges. They change under the machine's lock.
	wanted, awaited, begun, ended atomic.Uint64
	// generation is that of the machine's files when the last purge ended.
	generation atomic.Uint64
	// mayBeNeeded says that something may have been erased since the last purge began. The machine's lock guards it.
	mayBeNeeded bool
}

func (p *purges) anyLeft() bool   { return p.ended.Load() < p.wanted.Load() }
func (p *purges) isAwaited() bool { return p.ended.Load() < p.awaited.Load() }

// Purge asks for a purge. One that is awaited goes before other merges. isPurged reports whether the data files of one of the
// machine's checkpoints hold nothing that was erased before this call.
func (m *Machine) Purge(awaited bool) (isPurged func(Checkpoint) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.files.purges
	if !m.closed && m.Shard != nil {
		p.wanted.Store(p.begun.Load() + 1)
		m.advancePurges()
	}
	wanted := p.wanted.Load()
	if awaited {
		p.awaited.Store(wanted)
	}
	return func(c Checkpoint) bool { return p.ended.Load() >= wanted && c.generation >= p.generation.Load() }
}

// IsPurging reports whether a purge has yet to end.
func (m *Machine) IsPurging() bool { return m.files.purges.anyLeft() }

// advancePurges ends the purge whose merges are done, and begins the next. It is called under the machine's lock.
func (m *Machine) advancePurges() {
	for p := &m.files.purges; p.anyLeft() && m.files.merging == 0 && !m.Shard.Purging(); {
		if p.begun.Load() > p.ended.Load() {
			m.closeReplacedFiles()
			p.generation.Store(m.files.generation)
			p.ended.Add(1)
			continue
		}
		m.Shard.BeginPurge()
		// Ordinary merges may have done the work already, but the checkpoint would still list the old files.
		if p.begun.Add(1); !p.mayBeNeeded && !m.Shard.Purging() {
			p.ended.Add(1)
		}
		p.mayBeNeeded = false
	}
}
