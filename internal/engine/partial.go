package engine

import "github.com/latelydb/lately/internal/wire/codec"

// The applier releases a shard between the groups of a large entry, so that reads needn't wait for all of it. An answer names
// the last whole entry as its position, which is true unless the entry under way has changed its entity. Such a read waits.
// A read that counts pending updates doesn't: it counts the rest of the entry as pending, and no position describes its answer anyway.

// partialEntry is a filter of the entities that the entry under way has changed so far.
type partialEntry struct {
	all     bool // the entry has a command that is no batch
	changed [1 << 10]uint64
}

// bitOf takes the hash that binds IDs to an entity.
func (p *partialEntry) bitOf(hash uint64) (word *uint64, bit uint64) {
	return &p.changed[hash/64%uint64(len(p.changed))], 1 << (hash % 64)
}

func (p *partialEntry) add(updates []update) {
	for i := range updates {
		word, bit := p.bitOf(updates[i].bound)
		*word |= bit
	}
}

// bearsOn reports whether the entry may have changed the answer to a query.
func (p *partialEntry) bearsOn(st *store, query *codec.ParsedQuery) bool {
	if codec.IsInspection(query.Data) {
		return false
	}
	if p.all || query.Event.Use.CountsPending() {
		return p.all
	}
	word, bit := p.bitOf(st.boundHash(query.Key))
	return *word&bit != 0
}

// beginPartial is called, with no lock held, before a shard is released in the midst of an entry.
func (a *Applier) beginPartial(job *Job) {
	if a.partialJob == nil {
		a.partialJob, a.partial = job, partialEntry{}
		job.Shard.wholeEntry.Lock()
		job.Shard.entryIsAwaited.Store(false)
	}
}

// endPartial applies the rest of an entry that is applied in part, and lets the waiting reads go on before any other begins.
func (a *Applier) endPartial() {
	if job := a.partialJob; job != nil {
		a.flush()
		a.partialJob = nil
		job.Shard.wholeEntry.Unlock()
	}
}

// pauseUnlessAwaited is called between two groups, with no lock held but that of an entry under way.
func (a *Applier) pauseUnlessAwaited() {
	if a.Pause != nil && (a.partialJob == nil || !a.partialJob.Shard.entryIsAwaited.Load()) {
		a.Pause()
	}
}

// endEntry is called under the shard's lock.
func (s *Shard) endEntry(index uint64) { s.index, s.store.inEntry = index, false }

// pauseEntry is called under the shard's lock, after a part of an entry.
func (s *Shard) pauseEntry(partial *partialEntry) { s.partial, s.store.inEntry = partial, true }

// lockFor takes the shard's read lock, at a moment at which a query's entity is as some whole entry has left it.
func (s *Shard) lockFor(query *codec.ParsedQuery) {
	s.mu.RLock()
	if s.store.inEntry && s.partial.bearsOn(s.store, query) {
		s.entryIsAwaited.Store(true)
		s.mu.RUnlock()
		s.wholeEntry.RLock()
		s.mu.RLock()
		s.wholeEntry.RUnlock()
	}
}
