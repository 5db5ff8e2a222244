package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/pagefile"
	"github.com/latelydb/lately/internal/engine/tree"
)

// A range is split before its file would pass maxFileBytes. A file that turns out a third larger ends there.
const maxFileBytes = 12 << 20

// ErrMergeOvertaken says that a schema change, a rewind, a restore or Close has made a merge's file useless.
var ErrMergeOvertaken = errors.New("the shard has changed too much during the merge")

// Merge writes a new file for one range of hashes, from the old file and from memory, while the shard goes on changing.
//
// Call Next until it is done, make the file durable, call Commit, call Evict until it reports false, and call Close.
// The file takes the changes from before the merge's generation. Later ones stay in memory.
type Merge struct {
	shard  *Shard
	store  *store
	number int       // of its range
	old    hashRange // as it was at the cut
	last   uint64    // the last hash that the new file covers

	// The cut:
	generation          uint32
	era                 uint16
	stamp, expectedFrom int64

	walked   hashing.KeyHash // how far the search for keys has come in the index
	gathered bool
	keys     []fileEntry // that memory has something of, and that Next has yet to reach
	entries  []fileEntry // the same, of the pages of the old file that were read
	page     int         // the next one to read
	tree     uint32      // the next one that Evict looks at
	// trimsAll says that entries without changes are rebuilt too, which drops what has expired.
	trimsAll        bool
	postponesReturn bool

	file baseFile
	*mergeBuffers
}

// mergeBuffers go from one merge to the next, since a node's garbage is resident memory.
type mergeBuffers struct {
	writer               pagefile.Writer
	allKeys, allEntries  []fileEntry
	keyBytes, entryBytes []byte // back those
	footer               []byte
	written              [][]byte // the keys to evict
}

var spareMergeBuffers = sync.Pool{New: func() any { return new(mergeBuffers) }}

// keep appends data to a buffer, and returns the copy.
func keep(buffer *[]byte, data []byte) []byte {
	*buffer = append(*buffer, data...)
	return slices.Clip((*buffer)[len(*buffer)-len(data):])
}

// Merge begins to write the file with an ID, or returns nil if no range is due. pressed says that memory is short.
func (s *Shard) Merge(id uint64, now int64, pressed bool) (m *Merge) {
	s.change(func() {
		st, d, number := s.store, s.store.disk, s.dueRange(now, pressed)
		if number < 0 || d.merge != nil {
			return
		}
		d.generation++
		m = &Merge{
			shard: s, store: st, number: number, old: d.ranges[number], file: baseFile{File: File{ID: id}},
			generation: d.generation, era: st.Era, stamp: st.stamp, expectedFrom: st.late.expectedFrom,
		}
		m.mergeBuffers = spareMergeBuffers.Get().(*mergeBuffers)
		m.allKeys, m.keyBytes, m.written = emptied(m.allKeys), m.keyBytes[:0], emptied(m.written)
		m.writer.Reset(id)
		m.postponesReturn = s.pool.postponesReturn(&m.old)
		m.trimsAll = m.old.evicted <= d.erasedIn || m.old.mergesOwed > 0 || magnitude(m.stamp-m.old.trimmedAt) > maxFileAge/2
		files := uint64((m.old.fileBytes()+m.old.unmerged)/s.pool.fileBytes + 1)
		m.last = m.old.from + (d.lastOf(number)-m.old.from)/files
		if m.old.file != nil {
			m.page = m.old.file.index.Seek(m.old.from)
		}
		d.merge = m
	})
	return m
}

func (m *Merge) isOvertaken() bool { return !m.isOpen() || m.store.Era != m.era }

func (m *Merge) isOpen() bool {
	return m.shard.store == m.store && m.store.disk.merge == m && m.shard.serving()
}

// Next does a slice of the work, and appends the file's next bytes, if any. done comes with the last.
func (m *Merge) Next(dst []byte, pages *Pages) (_ []byte, done bool, err error) {
	if m.isOvertaken() {
		return dst, false, ErrMergeOvertaken
	}
	m.shard.pool.arena.Maintain()
	if !m.gathered {
		m.gather()
		return dst, false, nil
	}
	if len(m.entries) == 0 && m.hasPages() {
		if err := m.store.disk.supply(pages, m.readPages); err != nil {
			return dst, false, err
		}
	}
	w := m.store.borrowWorkspace()
	defer w.giveBack()
	for work := 0; work < scanBytes && (len(m.entries) > 0 || !m.hasPages()); work += recordWork {
		next, inMemory, found := m.takeNext()
		if found && next.hash <= m.last && m.writer.Size() > m.shard.pool.fileBytes*4/3 && !m.writer.Continues(next.hash) {
			m.last = next.hash - 1
		}
		if !found || next.hash > m.last {
			return m.finish(dst)
		}
		if inMemory || m.trimsAll {
			dst = m.write(dst, w, next, inMemory)
			work += len(w.buffer)
		} else {
			dst = m.writer.Add(dst, next.hash, next.key, next.entry)
			work += len(next.entry)
		}
	}
	return dst, false, nil
}

func (m *Merge) finish(dst []byte) (_ []byte, done bool, err error) {
	f := &m.file
	dst, f.footerAt = m.writer.Finish(dst)
	f.Size, f.entries = m.writer.Size(), int64(m.writer.Entries())
	m.footer = append(m.footer[:0], dst[len(dst)-int(f.Size-f.footerAt):]...)
	f.index, err = pagefile.ParseIndex(f.ID, f.footerAt, m.footer)
	return dst, true, err
}

// gather lists the range's keys in one segment of the index. A record that is added behind it has nothing from before the cut.
func (m *Merge) gather() {
	if st := m.store; st.index.Directory != nil {
		slots := st.index.Slots(st.index.SegmentOf(m.walked))
		for i, slot := range slots {
			st.index.PrefetchAhead(slots, i)
			if slot == 0 {
				continue
			}
			record := st.Block(slot.Ref())
			key, _ := record.Key()
			e := st.entityOf(key)
			if deltaOf(record) == nil && (!e.keepsOnDisk() || st.residents(e, record) == objectSet{}) {
				continue
			}
			if hash := st.fileHash(key); m.old.from <= hash && hash <= m.last {
				m.allKeys = append(m.allKeys, fileEntry{hash: hash, key: keep(&m.keyBytes, key)})
			}
		}
		m.walked = st.index.After(m.walked)
	}
	if m.gathered = m.walked == 0; m.gathered {
		slices.SortFunc(m.allKeys, compareEntries)
		m.keys = slices.CompactFunc(m.allKeys, func(a, b fileEntry) bool { return compareEntries(a, b) == 0 })
	}
}

func compareEntries(a, b fileEntry) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return bytes.Compare(a.key, b.key)
}

func (m *Merge) hasPages() bool {
	f := m.old.file
	return f != nil && m.page < f.index.Pages() && f.index.First(m.page) <= m.last
}

// readPages copies the old file's next entries, since the caller may reuse its pages before they are all written.
func (m *Merge) readPages(pages *Pages) error {
	entries, end, err := m.store.scan(m.allEntries[:0], pages, m.old.file, m.page)
	if err != nil {
		return err
	}
	m.entries = slices.DeleteFunc(entries, func(e fileEntry) bool { return e.hash < m.old.from })
	m.page, m.allEntries, m.entryBytes = end, entries, m.entryBytes[:0]
	for i, e := range m.entries {
		m.entries[i].key, m.entries[i].entry = keep(&m.entryBytes, e.key), keep(&m.entryBytes, e.entry)
	}
	return nil
}

// takeNext returns the next entity in the order of the files.
func (m *Merge) takeNext() (next fileEntry, inMemory, found bool) {
	inMemory = len(m.keys) > 0 && (len(m.entries) == 0 || compareEntries(m.keys[0], m.entries[0]) <= 0)
	inFile := len(m.entries) > 0 && (!inMemory || compareEntries(m.keys[0], m.entries[0]) == 0)
	if inFile {
		next, m.entries = m.entries[0], m.entries[1:]
	}
	if inMemory {
		next.hash, next.key, m.keys = m.keys[0].hash, m.keys[0].key, m.keys[1:]
	}
	return next, inMemory, inMemory || inFile
}

// write adds an entity to the file, as it was at the cut. Resident objects that have changed since then won't be evicted, so
// what the file has of them doesn't matter.
func (m *Merge) write(dst []byte, w *workspace, next fileEntry, inMemory bool) []byte {
	st, e := m.store, m.store.entityOf(next.key)
	if e == nil {
		return dst
	}
	var (
		record block.Block
		size   int64
	)
	if *m.filed(e) != e.onDisk {
		m.shard.change(func() { st.bringBack(w, next.key, &m.old, next.entry) })
		inMemory, next.key = true, keep(&m.keyBytes, next.key)
	}
	if inMemory {
		record, m.written = m.presentRecord(next.key), append(m.written, next.key)
	}
	updates := st.disk.deferredSince(next.key, record, m.old.merged)
	w.begin(next.key, record, next.entry, false)
	w.replay(next.key, updates[:len(updates)-len(updatesSince(updates, m.generation))])
	w.moveTo(w.lastEra(), m.stamp, m.expectedFrom)
	if record != nil {
		size = st.entryBytes(*m.filed(e), record)
	}
	if size <= st.shared.entryBytes {
		if size > 0 {
			w.copyTo(&w.recordState, &w.record, &st.recordState, record, *m.filed(e))
		}
		w.trimAll()
		size = w.entryBytes(*m.filed(e), w.record.Block)
	}
	if size > st.shared.entryBytes {
		w.compose(next.key, st.findRecord(next.key), &m.old, next.entry)
		m.shard.change(func() { st.adoptFrom(w, next.key) })
		return m.writer.Add(dst, next.hash, next.key, nil)
	}
	if size == 0 && (record == nil || st.entryBytes(e.returning(), record) == 0) {
		return dst
	}
	w.buffer = w.appendEntry(w.buffer[:0], *m.filed(e), w.record.Block)
	return m.writer.Add(dst, next.hash, next.key, w.buffer)
}

// presentRecord returns a key's record, if it still has one, after bringing that into the present era.
func (m *Merge) presentRecord(key []byte) block.Block {
	st := m.store
	if found := st.findRecord(key); found == nil || found.Era() == st.Era {
		return found
	}
	var record block.Editor
	m.shard.change(func() { st.openRecord(&record, key).Set(&record) })
	return record.Block
}

// Commit makes the shard read from the new file. If the file covers only the start of the range, the rest becomes a range of its own.
func (m *Merge) Commit() error {
	if m.isOvertaken() {
		return ErrMergeOvertaken
	}
	m.shard.change(func() {
		d := m.store.disk
		rest, last := d.ranges[m.number], d.lastOf(m.number)
		part := func(bytes int64) int64 { return min(share(bytes, m.last-rest.from, last-rest.from), bytes) }
		m.file.index.MoveTo(&m.store.Heap)
		d.ranges[m.number] = hashRange{
			from: rest.from, file: new(m.file), merged: m.generation, evicted: rest.evicted, trimmedAt: rest.trimmedAt, unmerged: part(rest.unmerged - m.old.unmerged),
			mergesOwed: max(rest.mergesOwed-1, 0),
		}
		if m.postponesReturn {
			d.ranges[m.number].mergesOwed = rest.mergesOwed
		}
		if m.trimsAll {
			d.ranges[m.number].trimmedAt = m.stamp
		}
		if m.last < last {
			rest.unmerged -= part(rest.unmerged)
			rest.from = m.last + 1
			d.ranges = slices.Insert(d.ranges, m.number+1, rest)
		} else if rest.file != nil {
			rest.file.index.Free(&m.store.Heap)
		}
		d.hasFiles.Store(true)
		m.store.endReturn()
	})
	return nil
}

// Evict frees a slice of the memory whose contents the committed file has, and reports whether there is more.
func (m *Merge) Evict() (more bool) {
	const keysAtOnce = 64
	if !m.isOpen() || m.store.disk.ranges[m.number].merged != m.generation {
		return false
	}
	m.shard.change(func() {
		left := max(len(m.written)-keysAtOnce, 0)
		for _, key := range m.written[left:] {
			m.evict(key)
		}
		if m.written, more = m.written[:left], left > 0; left == 0 && m.freeDeadTrees() {
			more = true
			return
		}
		// In a later era evict leaves entities in memory, erased ones too, so the range stays due.
		if left == 0 && m.store.Era == m.era {
			d := m.store.disk
			d.ranges[m.number].evicted = m.generation
			for key, updates := range d.spilled {
				if d.rangeNumber(m.store.fileHash([]byte(key))) == m.number {
					d.setSpilled(key, updatesSince(updates, m.generation))
				}
			}
			oldest := slices.MinFunc(d.ranges, func(a, b hashRange) int { return cmp.Compare(a.evicted, b.evicted) }).evicted
			d.eras = slices.DeleteFunc(d.eras, func(e era) bool { return e.end <= oldest })
		}
	})
	return more
}

// freeDeadTrees frees a slice of the trees that evictions and edits have left, and reports whether there are more.
// By the sweep's next pass, a repair or an erasure could have filled the memory with them.
func (m *Merge) freeDeadTrees() (more bool) {
	const stepsAtOnce = 1024
	st := m.store
	for step := 0; step < stepsAtOnce && m.tree < st.trees.Len(); step++ {
		if t := st.trees.InUse(m.tree); t == nil || t.State != tree.Dead || !st.freeDeadLeaf(t) {
			m.tree++
		}
	}
	return m.tree < st.trees.Len()
}

func (m *Merge) evict(key []byte) {
	st := m.store
	hash := st.index.Hash(key)
	slot, e := st.index.Find(key, hash), st.entityOf(key)
	if slot == nil {
		return
	}
	var record block.Editor
	st.editRecord(&record, slot, key, hash)
	held := openDelta(&record)
	// In a later era, an object may be on disk that the file lacks.
	isFiled, later := held.changed() < m.generation && st.Era == m.era, len(held.since(m.generation))
	record.Splice(deltaHeaderBytes, len(held)-deltaHeaderBytes-later, 0)
	defers := st.disk.deferredSince(key, record.Block, m.generation) != nil
	if !isFiled && e != nil && st.disk.importedAt >= m.stamp { // the entity is busy only until the import ends
		st.disk.ranges[m.number].unmerged += min(st.entryBytes(*m.filed(e), record.Block), st.shared.entryBytes)
	}
	for s := record.Block.FirstSection(); isFiled && s.Exists(); {
		if o := e.object(s.Object()); o != nil && m.filed(e).has(o) || s.Object() == deltaObject && !defers {
			st.releaseSection(o, record.Block, s)
			record.RemoveSection(s)
			s.End = s.Head
		}
		s = record.Block.SectionAt(s.End)
	}
	if !record.Block.FirstSection().Exists() {
		record.Free()
		st.index.Remove(hash, slot)
		return
	}
	record.Compact()
	slot.Set(&record)
}

// Close ends the merge, finished or not.
func (m *Merge) Close() {
	m.shard.change(func() {
		if d := m.shard.store.disk; d.merge == m {
			d.merge = nil
			spareMergeBuffers.Put(m.mergeBuffers)
		}
	})
}
