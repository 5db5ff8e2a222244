package engine

import (
	"maps"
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
	if st.disk.spilledBytes > 0 {
		st.disk.setSpilled(string(key), nil)
	}
}

// WantsAdoption reports whether some entities have deferred so many updates that Adopt should be called, with no entry.
func (s *Shard) WantsAdoption() bool { return s.store.usesDisk && len(s.store.disk.crowded) > 0 }

// Adopt brings into memory the entities whose files applying an entry would read. Like a prefetch it changes no result, so it may
// also precede entries that come before this one. With a nil entry, it adopts the entities for which WantsAdoption is true.
func (s *Shard) Adopt(entry []byte, pages *Pages) error {
	st, d := s.store, s.store.disk
	if !st.usesDisk || !s.serving() {
		return nil
	}
	var keys [][]byte
	add := func(key []byte) {
		if hash := st.fileHash(key); st.mayFile(key) && d.rangeOf(hash).mayHave(hash) && st.owns(key) && !deltaOf(st.findRecord(key)).adopted() {
			keys = append(keys, key)
		}
	}
	st.eachKeyRead(entry, add)
	keys = slices.CompactFunc(keys, slices.Equal)
	forEntry, takesCrowded := len(keys), entry == nil || d.spilledBytes > maxSpilledBytes/2
	if takesCrowded && len(d.crowded) > 0 {
		for _, key := range slices.Sorted(maps.Keys(d.crowded)) {
			add([]byte(key))
		}
	}
	if len(keys) > 0 {
		if err := d.supply(pages, func(pages *Pages) error { return s.adoptAll(keys, forEntry, pages) }); err != nil {
			return err
		}
	}
	if takesCrowded {
		clear(d.crowded)
	}
	return nil
}

// adoptAll asks for all the pages at once. Only the first few of the keys count toward a merge, since the others are crowded, and
// would soon be adopted again.
func (s *Shard) adoptAll(keys [][]byte, counted int, pages *Pages) (err error) {
	st := s.store
	for _, key := range keys {
		_, _, failure := st.findEntry(key, st.findRecord(key), pages)
		err = worse(err, failure)
	}
	w := st.borrowWorkspace()
	defer w.giveBack()
	for i := 0; err == nil && i < len(keys); i++ {
		if err = w.fetch(keys[i], pages); err == nil {
			s.change(func() {
				if size := st.adoptFrom(w, keys[i]); i < counted {
					st.disk.rangeOf(st.fileHash(keys[i])).unmerged += size
				}
			})
		}
	}
	return err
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
	isLive, layout := batch.Kind == codec.KindLive, st.schemaOf(batch.Version)
	if layout == nil || !isLive && layout != st.parsedSchema || isLive && !st.splitting() && !st.watchesHolders() {
		return
	}
	inputs := make([]input, maxSingleInputs)
	if layout.hasLists {
		inputs = make([]input, maxInputs)
	}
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
		if e.keepsOnDisk() && (st.isWatched(key) || slices.ContainsFunc(inputs[:max(layout.entityOf(key).parseInputs(body, inputs), 0)], reads)) &&
			!st.isErasedAt(key, time) {
			visit(key)
		}
	}
}
