package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A record is the block of one entity. Its body is the key, then a section for each object that holds anything:
//
//	key length varint | key | { object ID << 2 | form varint | length u16 | bytes }...
type form uint8

const (
	formInline   form = iota // a table or a run
	formTree                 // a tree's number u32; a set has a second, for its counts
	formOverflow             // of a set: the latest time of a member that max_members kept out
	formBits     = 2
	formMask     = 1<<formBits - 1
)

const (
	// Past largeRecordBytes, any section over tinySectionBytes that is written to becomes a tree. That keeps a record
	// within maxRecordBytes whatever the schema.
	largeRecordBytes = 32 << 10
	tinySectionBytes = 64
	maxRecordBytes   = 48 << 10
)

// section locates a section within its record. The zero section is none. With no more than four fields, it stays in
// registers.
type section struct {
	tag              uint32
	head, start, end int
}

func tagOf(object schema.ObjectID, f form) uint32 { return uint32(object)<<formBits | uint32(f) }

func (s section) exists() bool            { return s.end != 0 }
func (s section) object() schema.ObjectID { return schema.ObjectID(s.tag >> formBits) }
func (s section) form() form              { return form(s.tag & formMask) }

// key returns a record's key, and the offset of its first section.
func (b block) key() (key []byte, sections int) {
	length, at := int(b[blockHeaderBytes]), blockHeaderBytes+1
	if length >= 0x80 {
		length, at = length&0x7f|int(b[at])<<7, at+1
	}
	return b[at : at+length], at + length
}

// sectionAt returns the section at an offset, or none at the record's end.
func (b block) sectionAt(at int) section {
	if at == len(b) {
		return section{}
	}
	tag, n := uvarint(b, at)
	start := at + n + 2
	return section{uint32(tag), at, start, start + int(binary.LittleEndian.Uint16(b[start-2:]))}
}

func (b block) firstSection() section {
	_, at := b.key()
	return b.sectionAt(at)
}

// find returns the section with an object's contents.
func (b block) find(object schema.ObjectID) section { return b.findTag(tagOf(object, formTree)) }

// overflow returns a set's section of formOverflow.
func (b block) overflow(object schema.ObjectID) section {
	return b.findTag(tagOf(object, formOverflow|formTree))
}

// findTag takes no notice of the bit of formTree, which is set in want.
func (b block) findTag(want uint32) section {
	m := arena.MemOf(b)
	at := blockHeaderBytes + 1 + m.Byte(blockHeaderBytes)
	if at > blockHeaderBytes+0x80 {
		at += (m.Byte(blockHeaderBytes+1)-1)<<7 + 1
	}
	for at < len(b) {
		tag, start := m.Byte(at), at+3
		if tag >= 0x80 {
			tag, start = smallUvarint(m, at)
			start += 2
		}
		end := start + m.Uint16(start-2)
		if uint32(tag)|uint32(formTree) == want {
			return section{uint32(tag), at, start, end}
		}
		at = end
	}
	return section{}
}

// narrowTo narrows a record's editor to a section's bytes.
func (ed *editor) narrowTo(s section) { ed.start, ed.end, ed.hasLength = s.start, s.end, true }

// widen widens an editor to its whole block.
func (ed *editor) widen() { ed.start, ed.end, ed.hasLength = 0, len(ed.block), false }

// addSection appends an empty section to a record.
func (ed *editor) addSection(object schema.ObjectID, f form) section {
	var space [binary.MaxVarintLen32 + 2]byte
	header := append(binary.AppendUvarint(space[:0], uint64(tagOf(object, f))), 0, 0)
	at := len(ed.block)
	ed.widen()
	copy(ed.splice(at, 0, len(header))[at:], header)
	return section{tagOf(object, f), at, at + len(header), at + len(header)}
}

func (ed *editor) removeSection(s section) {
	ed.widen()
	ed.splice(s.head, s.end-s.head, 0)
}

// setForm gives the section that ed is narrowed to another form and other bytes.
func (ed *editor) setForm(s *section, f form, data []byte) {
	ed.block[s.head] = ed.block[s.head]&^formMask | byte(f)
	ed.replace(data)
	s.tag, s.end = tagOf(s.object(), f), ed.end
}

// treeAt returns the i-th tree that a section of formTree names.
func (st *store) treeAt(sectionBytes []byte, i int) *tree {
	return st.trees.at(binary.LittleEndian.Uint32(sectionBytes[4*i:]))
}

// editRecord opens the record in slot s for a change, or adds one if s is nil. Set the slot from the editor afterwards.
func (st *store) editRecord(record *editor, s *slot, key []byte, hash keyHash) *slot {
	if s != nil {
		record.open(&st.heap, s.ref())
		if st.snapshot != nil {
			st.preserveRecord(record.block)
		}
		if record.block.era() != st.era {
			st.trimRecord(record, false)
		}
		return s
	}
	const firstSections = 24 // saves moving the record as they are added
	st.scratch.bytes = codec.AppendBytes(st.scratch.bytes[:0], key)
	*record = st.newBlock(st.scratch.bytes, firstSections)
	return st.insert(hash, record)
}

// dropRecord frees a record, which must have been preserved, and all that it owns.
func (st *store) dropRecord(record *editor) {
	key, _ := record.block.key()
	entity := st.entityOf(key)
	for s := record.block.firstSection(); s.exists(); s = record.block.sectionAt(s.end) {
		st.releaseSection(st.owner(entity, record.block, s), record.block, s)
	}
	record.free()
}

// releaseSection subtracts the size, and gives up the trees, of a section that is about to go. o is nil if the object was dropped.
func (st *store) releaseSection(o *object, record block, s section) {
	if o != nil {
		st.sizes[o.ordinal] -= int64(s.end - s.head)
	}
	if s.form() == formTree {
		for i := range (s.end - s.start) / 4 {
			st.markDead(st.treeAt(record[s.start:], i), o)
		}
	}
}
