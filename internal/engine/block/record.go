package block

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/schema"
)

// A record is the block of one entity. Its body is the key, then a section for each object that holds anything:
//
//	key length varint | key | { object ID << 2 | form varint | length u16 | bytes }...

// Form says how a section holds its object.
type Form uint8

const (
	FormInline   Form = iota // a table or a run
	FormTree                 // a tree's number u32; a set has a second, for its counts
	FormOverflow             // of a set: the latest time of a member that it left out, as for max_members
	FormBits     = 2
	FormMask     = 1<<FormBits - 1
)

// Section locates a section within its record. The zero section is none. With no more than four fields, it stays in
// registers.
type Section struct {
	Tag              uint32
	Head, Start, End int
}

// TagOf returns the tag that starts a section.
func TagOf(object schema.ObjectID, f Form) uint32 { return uint32(object)<<FormBits | uint32(f) }

// Exists reports whether the section was found.
func (s Section) Exists() bool { return s.End != 0 }

// Object returns the object whose data the section holds.
func (s Section) Object() schema.ObjectID { return schema.ObjectID(s.Tag >> FormBits) }

// Form returns how the section holds that data.
func (s Section) Form() Form { return Form(s.Tag & FormMask) }

// Key returns a record's key, and the offset of its first section.
func (b Block) Key() (key []byte, sections int) {
	length, at := int(b[HeaderBytes]), HeaderBytes+1
	if length >= 0x80 {
		length, at = length&0x7f|int(b[at])<<7, at+1
	}
	return b[at : at+length], at + length
}

// SectionAt returns the section at an offset, or none at the record's end.
func (b Block) SectionAt(at int) Section {
	if at == len(b) {
		return Section{}
	}
	tag, n := Uvarint(b, at)
	start := at + n + 2
	return Section{uint32(tag), at, start, start + int(binary.LittleEndian.Uint16(b[start-2:]))}
}

// FirstSection returns a record's first section, or none.
func (b Block) FirstSection() Section {
	_, at := b.Key()
	return b.SectionAt(at)
}

// Find returns the section with an object's contents.
func (b Block) Find(object schema.ObjectID) Section { return b.FindTag(TagOf(object, FormTree)) }

// Overflow returns a set's section of FormOverflow.
func (b Block) Overflow(object schema.ObjectID) Section {
	return b.FindTag(TagOf(object, FormOverflow|FormTree))
}

// FindTag returns the section with a tag, whether it is inline or names trees. want must have the bit of FormTree set.
func (b Block) FindTag(want uint32) Section {
	m := arena.MemOf(b)
	at := HeaderBytes + 1 + m.Byte(HeaderBytes)
	if at > HeaderBytes+0x80 {
		at += (m.Byte(HeaderBytes+1)-1)<<7 + 1
	}
	for at < len(b) {
		tag, start := m.Byte(at), at+3
		if tag >= 0x80 {
			tag, start = m.Uvarint(at)
			start += 2
		}
		end := start + m.Uint16(start-2)
		if uint32(tag)|uint32(FormTree) == want {
			return Section{uint32(tag), at, start, end}
		}
		at = end
	}
	return Section{}
}

// TreeNumbers returns the bytes of the section that FindTag finds, or nil unless that names trees.
func (b Block) TreeNumbers(want uint32) []byte {
	if s := b.FindTag(want); s.Form() == FormTree {
		return b[s.Start:s.End]
	}
	return nil
}

// NarrowTo narrows a record's editor to a section's bytes.
func (ed *Editor) NarrowTo(s Section) {
	ed.Start = s.Start
	ed.End = s.End
	ed.hasLength = true
}

// widen widens an editor to its whole block.
func (ed *Editor) widen() {
	ed.Start = 0
	ed.End = len(ed.Block)
	ed.hasLength = false
}

// AddSection appends an empty section to a record.
func (ed *Editor) AddSection(object schema.ObjectID, f Form) Section {
	var space [binary.MaxVarintLen32 + 2]byte
	header := append(binary.AppendUvarint(space[:0], uint64(TagOf(object, f))), 0, 0)
	at := len(ed.Block)
	ed.widen()
	copy(ed.Splice(at, 0, len(header))[at:], header)
	return Section{TagOf(object, f), at, at + len(header), at + len(header)}
}

// RemoveSection removes a section from a record. The caller must release any trees that it names.
func (ed *Editor) RemoveSection(s Section) {
	ed.widen()
	ed.Splice(s.Head, s.End-s.Head, 0)
}

// SetForm gives the section that ed is narrowed to another form and other bytes.
func (ed *Editor) SetForm(s *Section, f Form, data []byte) {
	ed.Block[s.Head] = ed.Block[s.Head]&^FormMask | byte(f)
	ed.Replace(data)
	s.Tag, s.End = TagOf(s.Object(), f), ed.End
}

// HasKey reports whether a record is the one of a key.
func HasKey(record arena.Mem, key []byte) bool {
	const keyAt = HeaderBytes + 1
	n, wanted := len(key), arena.MemOf(key)
	if uint(n-8) > 16 {
		n, at := record.Uvarint(HeaderBytes)
		return string(record.Bytes(at, n)) == string(key)
	}
	middle := n>>1 - 4
	return record.Byte(HeaderBytes) == n &&
		(record.Word(keyAt)^wanted.Word(0))|(record.Word(keyAt+middle)^wanted.Word(middle))|(record.Word(keyAt+n-8)^wanted.Word(n-8)) == 0
}

// Uvarint reads a varint that is known to be valid.
func Uvarint(b []byte, at int) (value uint64, n int) {
	for shift := uint(0); ; shift += 7 {
		c := b[at+n]
		n++
		value |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return value, n
		}
	}
}
