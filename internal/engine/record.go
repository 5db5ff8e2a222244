package engine

import (
	"encoding/binary"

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
func (st *store) treeAt(sectionBytes []byte, i int) *tree.Tree {
	return st.trees.At(binary.LittleEndian.Uint32(sectionBytes[4*i:]))
}

// timeline returns the tree of a section that is ordered by time: a set's counts, or any other object's only tree.
func (st *store) timeline(sectionBytes []byte) *tree.Tree {
	return st.treeAt(sectionBytes, len(sectionBytes)/4-1)
}

// editRecord opens the record in slot s for a change, or adds one if s is nil. Set the slot from the editor afterwards.
func (st *store) editRecord(record *block.Editor, s *keyindex.Slot, key []byte, hash hashing.KeyHash) *keyindex.Slot {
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

// dropRecord frees a record, which must have been preserved, and all that it owns.
func (st *store) dropRecord(record *block.Editor) {
	key, _ := record.Block.Key()
	entity := st.entityOf(key)
	for s := record.Block.FirstSection(); s.Exists(); s = record.Block.SectionAt(s.End) {
		st.releaseSection(st.owner(entity, record.Block, s), record.Block, s)
	}
	record.Free()
}

// releaseSection subtracts the size, and gives up the trees, of a section that is about to go. o is nil if the object was dropped.
func (st *store) releaseSection(o *object, record block.Block, s block.Section) {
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
func (st *store) size(o *object) *int64 { return &st.usage[o.ordinal].bytes }
