package engine

import (
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An entry is an entity's objects on disk, as a file holds them. It has the sections of a record, with the leaves of each tree in
// place of its number:
//
//	entry: era varint | { tag varint | length u24 | bytes }...
//	trees: { { length varint | era u16 | leaf }... | 0 }...
//
// An empty entry stands for an entity that has stayed in memory. It lets a listing of the files find that entity too.

const (
	// An entity stays in memory once its objects on disk pass maxEntryBytes, since each check would read them all.
	maxEntryBytes = 64 << 10
)

// eachSectionOf visits a record's sections that hold anything of some objects.
func (st *recordState) eachSectionOf(objects objectSet, record block.Block, visit func(block.Section)) {
	key, _ := record.Key()
	e := st.entityOf(key)
	for s := record.FirstSection(); s.Exists(); s = record.SectionAt(s.End) {
		if o := st.owner(e, record, s); o != nil && objects.has(o) && s.End > s.Start {
			visit(s)
		}
	}
}

// entryBytes returns about the size of a record's entry.
func (st *recordState) entryBytes(objects objectSet, record block.Block) (size int64) {
	st.eachSectionOf(objects, record, func(s block.Section) {
		size += int64(s.End - s.Head)
		for i := 0; s.Form() == block.FormTree && i < (s.End-s.Start)/4; i++ {
			size += st.treeAt(record[s.Start:], i).Bytes
		}
	})
	return size
}

// appendEntry appends the entry of some of a record's objects.
func (st *recordState) appendEntry(dst []byte, objects objectSet, record block.Block) []byte {
	dst = binary.AppendUvarint(dst, uint64(record.Era()))
	st.eachSectionOf(objects, record, func(s block.Section) {
		dst = append(binary.AppendUvarint(dst, uint64(s.Tag)), 0, 0, 0)
		start := len(dst)
		if s.Form() == block.FormTree {
			for i := range (s.End - s.Start) / 4 {
				st.trees.EachLeaf(st.treeAt(record[s.Start:], i), func(leaf block.Block) { dst = codec.AppendBytes(dst, leaf[blockSavedAt:]) })
				dst = append(dst, 0)
			}
		} else {
			dst = append(dst, record[s.Start:s.End]...)
		}
		length := len(dst) - start
		dst[start-3], dst[start-2], dst[start-1] = byte(length), byte(length>>8), byte(length>>16)
	})
	return dst
}

// addEntry adds an entry's sections to a record of the entry's era, except those of dropped objects and of the objects to skip.
// If thorough is set, it checks each of them, and reports false at the first that is invalid.
func (st *recordState) addEntry(record *block.Editor, e *entity, entry []byte, skip objectSet, thorough bool) bool {
	r := codec.NewReader(entry)
	for r.Uvarint(); r.More(); {
		tag := r.Int(math.MaxUint16<<block.FormBits | block.FormMask)
		data := r.Take(uint64(r.Byte()) | uint64(r.Byte())<<8 | uint64(r.Byte())<<16)
		o, form := e.object(schema.ObjectID(tag>>block.FormBits)), block.Form(tag&block.FormMask)
		switch {
		case r.Failed() || o == nil || !o.OnDisk || skip.has(o) || st.cutFor(o, record.Block) == cutAll:
			continue
		case !thorough:
		case record.Block.FindTag(uint32(tag) | uint32(block.FormTree)).Exists(), len(record.Block) > maxRecordBytes:
			return false
		case form == block.FormTree && o.ID == codec.SeenObject, form != block.FormTree && (len(data) > 2*maxInlineBytes || !o.validSection(form, data)):
			return false
		}
		before := len(record.Block)
		if form == block.FormTree {
			var space [8]byte
			record.Block[2] |= block.HasTrees
			if data = st.addTrees(space[:0], o, data, thorough); data == nil {
				return false
			}
		}
		record.NarrowTo(record.AddSection(o.ID, form))
		record.Replace(data)
		if len(record.Block) > largeRecordBytes && len(data) > tinySectionBytes {
			st.promote(o, record)
		}
		st.usage[o.ordinal].bytes += int64(len(record.Block) - before)
	}
	return r.Done()
}

// addTrees builds an object's trees from their leaves, and appends their numbers. It returns nil if they are invalid.
func (st *recordState) addTrees(numbers []byte, o *object, leaves []byte, thorough bool) []byte {
	r := codec.NewReader(leaves)
	for _, c := range o.contents() {
		t := st.newTree(o, c)
		numbers = binary.LittleEndian.AppendUint32(numbers, t.Number)
		for saved := r.Bytes(); len(saved) > 0; saved = r.Bytes() {
			if thorough && (len(saved) <= 2 || len(saved) > maxRecordBytes || !o.validContent(c, saved[2:])) {
				return nil
			}
			leaf := st.loadBlock(saved)
			st.trees.AddLeaf(st.size(o), t, &leaf)
		}
		if thorough && !st.trees.InOrder(t) {
			return nil
		}
	}
	return numbers
}
