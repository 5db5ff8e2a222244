package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// adopt makes all of an entity's objects resident until the next merge, so that a command can read and edit them. If that takes a page,
// adopt reads it while the shard is locked. Shard.Adopt spares nearly every command that.
func (st *recordState) adopt(key []byte) {
	if !st.mayFile(key) {
		return
	}
	if deltaOf(st.findRecord(key)).adopted() {
		st.markAdopted(key)
		return
	}
	w := st.borrowWorkspace()
	defer w.giveBack()
	if err := st.disk.supply(nil, func(pages *Pages) error { return w.fetch(key, pages) }); err != nil {
		st.failDisk(err)
		return
	}
	st.disk.rangeOf(st.fileHash(key)).unmerged += st.adoptFrom(w, key)
}

// adoptFrom adopts the entity that a workspace has composed, and returns about how many bytes that has taken.
func (st *recordState) adoptFrom(w *workspace, key []byte) int64 {
	var record block.Editor
	st.markAdopted(key)
	slot := st.openRecord(&record, key)
	w.copyTo(st, &record, &w.recordState, w.record.Block, w.entity.onDisk)
	slot.Set(&record)
	return int64(len(w.buffer))
}

// markAdopted voids an entity's entry and its deferred updates, and keeps a merge that is under way from evicting it.
func (st *recordState) markAdopted(key []byte) {
	var record block.Editor
	slot := st.openRecord(&record, key)
	held := openDelta(&record)
	held.setHeader(st.disk.generation, true)
	record.Splice(deltaHeaderBytes, len(held)-deltaHeaderBytes, 0)
	slot.Set(&record)
}

// WantsAdoption reports whether some entities have deferred so many updates that Adopt should be called, with no entry.
func (s *Shard) WantsAdoption() bool { return s.store.usesDisk && len(s.store.disk.crowded) > 0 }

// MayReadFiles reports whether Adopt has anything to read before an entry is applied.
func (s *Shard) MayReadFiles(entry []byte) bool { return len(s.keysToAdopt(entry)) > 0 }

// Adopt brings into memory the entities whose files applying an entry would read, and those for which WantsAdoption is true.
// The entry may be nil. Like a prefetch it changes no result, so it may also precede entries that come before this one.
func (s *Shard) Adopt(entry []byte, pages *Pages) error {
	st, d := s.store, s.store.disk
	if !s.serving() || !st.usesDisk {
		return nil
	}
	needed := s.keysToAdopt(entry)
	keys := slices.Concat(needed, d.crowded)
	return d.supply(pages, func(pages *Pages) (err error) {
		for _, key := range keys {
			_, _, failure := st.findEntry(key, st.findRecord(key), pages)
			err = worse(err, failure)
		}
		if err != nil {
			return err
		}
		w := st.borrowWorkspace()
		defer w.giveBack()
		for i, key := range keys {
			if !st.entityOf(key).keepsOnDisk() {
				continue
			}
			if err := w.fetch(key, pages); err != nil {
				return err
			}
			s.change(func() {
				// A merge gains little by evicting a crowded entity, which would soon be adopted again.
				if size := st.adoptFrom(w, key); i < len(needed) && !d.overcrowded {
					d.rangeOf(st.fileHash(key)).unmerged += size
				}
			})
		}
		d.crowded, d.overcrowded = nil, false
		return nil
	})
}

// keysToAdopt lists the entities that an entry may adopt, and that may have to be read for that.
func (s *Shard) keysToAdopt(entry []byte) (keys [][]byte) {
	st := s.store
	if !s.HasFiles() || !s.serving() || !st.usesDisk {
		return nil
	}
	visit := func(key []byte) {
		if hash := st.fileHash(key); st.entityOf(key).keepsOnDisk() && st.disk.rangeOf(hash).mayHave(hash) && st.owns(key) && !deltaOf(st.findRecord(key)).adopted() {
			keys = append(keys, key)
		}
	}
	st.eachKeyRead(entry, visit)
	for i := 0; st.disk.overcrowded && len(entry) > 0 && i < len(st.disk.crowded); i++ {
		visit(st.disk.crowded[i])
	}
	return slices.CompactFunc(keys, slices.Equal)
}

// eachKeyRead visits the entities whose contents an entry's commands may read.
func (st *store) eachKeyRead(entry []byte, visit func(key []byte)) {
	for commands := codec.NewReader(entry); commands.More(); {
		var batch codec.Batch
		command := commands.Bytes()
		if batch.Open(command) {
			st.eachUpdateThatReads(&batch, visit)
			continue
		}
		c, _ := codec.ParseControl(command) // a malformed one has nothing to visit that would do harm
		if c.Kind == codec.KindErasure && len(c.Erasure.Key) > 0 {
			visit(c.Erasure.Key)
		}
		for _, part := range slices.Concat(c.Redaction.Parts, c.Step.Parts) {
			visit(part.Key)
		}
		if c.Kind == codec.KindFollow && c.Follow.Action == codec.Replay && st.follows {
			for _, replayed := range codec.StampedEntries(c.Follow.Data) {
				st.eachKeyRead(replayed, visit)
			}
		}
	}
}

// eachUpdateThatReads follows noteHoldersUpdate, recordInSplit, backdate and noteLateFirsts.
func (st *store) eachUpdateThatReads(batch *codec.Batch, visit func(key []byte)) {
	isLive := batch.Kind == codec.KindLive
	if batch.Version != st.schema.Version || isLive && !st.splitting() && !st.watchesHolders() {
		return
	}
	var inputs [schema.MaxObjects + 1]input
	writer, extends := uint32(ledger.NoWriter), true
	if c := &batch.Chunk; batch.Kind == codec.KindImport && c.Mode != codec.Repairing {
		writer, extends = writerOf(c), !c.Backdates || c.Mode == codec.Backdating
	}
	for range batch.Count {
		key, body, time := batch.Next()
		e := st.entityOf(key)
		reads := func(in input) bool {
			switch o := in.object; {
			case !o.OnDisk || o.Kind != schema.Distinct:
				return false
			case !o.FirstSeen || isLive:
				return st.splitting() && o.splitsBuckets()
			default:
				return extends && time < o.horizon(st.stamp) || st.history(o).mayJoinOrphan(o, time) ||
					st.ledgers[e.ordinal].OverlapsOthers(codec.Period{From: o.horizon(time), To: min(time, st.storedFrom(o))}, writer)
			}
		}
		if e.keepsOnDisk() && (st.isWatched(key) || slices.ContainsFunc(inputs[:max(e.parseInputs(body, inputs[:]), 0)], reads)) {
			visit(key)
		}
	}
}
