package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// Past largeRecordBytes, any section over tinySectionBytes that is written to becomes a tree. That keeps a record
	// within maxRecordBytes whatever the schema.
	largeRecordBytes = 32 << 10
	tinySectionBytes = 64
	maxRecordBytes   = 48 << 10
)

// treeAt returns the i-th tree that a section of block.FormTree names.
func (st *recordState) treeAt(sectionBytes []byte, i int) *tree.Tree {
	return st.trees.At(binary.LittleEndian.Uint32(sectionBytes[4*i:]))
}

// treeOf is treeAt for a view's section, which may lie in a workspace.
func (st *recordState) treeOf(v *view, i int) *tree.Tree {
	if v.trees != nil {
		return v.trees.At(binary.LittleEndian.Uint32(v.data[4*i:]))
	}
	return st.treeAt(v.data, i)
}

// timeline returns the tree of a section that is ordered by time: a set's counts, or any other object's only tree.
func (st *recordState) timeline(sectionBytes []byte) *tree.Tree {
	return st.treeAt(sectionBytes, len(sectionBytes)/4-1)
}

// findRecord returns a key's record, or nil. It is valid until the next change.
func (st *recordState) findRecord(key []byte) block.Block {
	if s := st.index.Find(key, st.index.Hash(key)); s != nil {
		return st.Block(s.Ref())
	}
	return nil
}

// Holds reports whether the shard has a record for an encoded key, even one that has expired and awaits the sweep.
// Copies sweep at different moments, so it may guide admission, but never how an entry is applied.
func (s *Shard) Holds(key []byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	st := s.store
	return s.serving() && (st.findRecord(key) != nil || st.usesDisk && st.disk.rangeOf(st.fileHash(key)).mayHave(st.fileHash(key)))
}

// eachRecord visits all records, in an order that differs from copy to copy.
func (st *recordState) eachRecord(visit func(block.Block)) {
	st.index.EachRecord(func(ref arena.Ref) { visit(st.Block(ref)) })
}

// findAgain returns the slot of an update's record, after changes that may have reshaped the index.
func (st *recordState) findAgain(u *update) *keyindex.Slot {
	u.hash = st.index.Hash(u.key)
	return st.index.Find(u.key, u.hash)
}

// openRecord is editRecord for a caller that has only the key.
func (st *recordState) openRecord(record *block.Editor, key []byte) *keyindex.Slot {
	hash := st.index.Hash(key)
	return st.editRecord(record, st.index.Find(key, hash), key, hash)
}

// editRecord opens the record in slot s for a change, or adds one if s is nil. Set the slot from the editor afterwards.
func (st *recordState) editRecord(record *block.Editor, s *keyindex.Slot, key []byte, hash hashing.KeyHash) *keyindex.Slot {
	if s != nil {
		record.Open(&st.Heap, s.Ref())
		if st.snapshot != nil {
			st.preserveRecord(record.Block)
		}
		if record.Block.Era() != st.Era {
			st.trimRecord(record, false)
		}
		return s
	}
	const firstSections = 24 // saves moving the record as they are added
	var space [64]byte
	*record = st.NewBlock(codec.AppendBytes(space[:0], key), firstSections)
	return st.index.Insert(hash, record)
}

// trimAllRecords frees the data of dropped objects now. The sweep would take a tree for one of the object that next has its ID.
func (st *recordState) trimAllRecords() {
	var record block.Editor
	for hash, more := hashing.KeyHash(0), st.index.Directory != nil; more; more = hash != 0 {
		slots := st.index.Slots(st.index.SegmentOf(hash))
		for i := range slots {
			if s := &slots[i]; *s != 0 {
				st.editRecord(&record, s, nil, 0)
				s.Set(&record)
			}
		}
		hash = st.index.After(hash)
	}
}

// dropContents drops all that an entity holds. It reads no file: an adopted record without sections hides the entity's entry.
func (st *recordState) dropContents(key []byte) {
	st.dropKey(key)
	if st.mayFile(key) {
		st.markAdopted(key)
		st.disk.noteErasure()
	}
}

// dropKey drops the record of a key, and reports whether there was one.
func (st *recordState) dropKey(key []byte) bool {
	hash := st.index.Hash(key)
	s := st.index.Find(key, hash)
	if s == nil {
		return false
	}
	var record block.Editor
	record.Open(&st.Heap, s.Ref())
	st.preserveRecord(record.Block)
	st.dropRecord(&record)
	st.index.Remove(hash, s)
	return true
}

// dropRecord frees a record, which must have been preserved, and all that it owns.
func (st *recordState) dropRecord(record *block.Editor) {
	key, _ := record.Block.Key()
	entity := st.entityOf(key)
	for s := record.Block.FirstSection(); s.Exists(); s = record.Block.SectionAt(s.End) {
		st.releaseSection(st.owner(entity, record.Block, s), record.Block, s)
	}
	record.Free()
}

// releaseSection subtracts the size, and gives up the trees, of a section that is about to go. o is nil if the object was dropped.
func (st *recordState) releaseSection(o *object, record block.Block, s block.Section) {
	if o != nil {
		st.usage[o.ordinal].bytes -= int64(s.End - s.Head)
	}
	if s.Form() == block.FormTree {
		for i := range (s.End - s.Start) / 4 {
			st.markDead(st.treeAt(record[s.Start:], i), o)
		}
	}
}

// size returns the running total of an object's bytes, over all entities.
func (st *recordState) size(o *object) *int64 { return &st.usage[o.ordinal].bytes }
