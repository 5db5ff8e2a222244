package engine

import (
	"bytes"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file keeps the strings that the items of a run share.

// intern returns cells as the run in ed stores them, and counts their uses of its names.
func (st *store) intern(o *object, ed *editor, cells []byte) []byte {
	if len(st.scratch.cells) <= len(cells) {
		st.scratch.cells = make([]byte, 2*len(cells)+1)
	}
	from, to, n := arena.MemOf(cells), arena.MemOf(st.scratch.cells), 0
	for at, texts := 0, o.textColumns; at < len(cells); texts >>= 1 {
		head, end := smallUvarint(from, at)
		if head&codec.CellFormMask == codec.CellBytes {
			size, name := head>>codec.CellFormBits, -1
			// Floats rarely repeat, and a name costs two moves of the items.
			if texts&1 != 0 && size >= minNameBytes && size <= maxNameBytes {
				name = useName(ed, cells[end:end+size])
			}
			end += size
			if name < 0 {
				n += copy(to.Bytes(n, end-at), cells[at:end])
			} else {
				to.SetByte(n, name<<codec.CellFormBits|codec.CellName)
				n++
			}
			at = end
		}
		for ; at < end; at, n = at+1, n+1 {
			to.SetByte(n, from.Byte(at))
		}
	}
	return to.Bytes(0, n)
}

// useName counts a use of text as a name of the run in ed, and returns its index, or -1 if there are too many.
func useName(ed *editor, text []byte) int {
	m, sizes := arena.MemOf(ed.block), ed.start+runSizesAt
	names := m.Byte(sizes - 1)
	// Strings of one field often start alike, so their ends tell them apart sooner.
	wanted := arena.MemOf(text).Uint16(len(text)-2)<<8 | len(text)
	end := sizes + 2*names
	for i := sizes; i < sizes+names; i++ {
		size := m.Byte(i)
		end += size
		sameEnd := m.Uint16(end-2)<<8|size == wanted
		if sameEnd && string(m.Bytes(end-size, size)) == string(text) && m.Byte(i+names) < maxNameUses {
			m.SetByte(i+names, m.Byte(i+names)+1)
			return i - sizes
		}
	}
	return addName(ed, text, end-ed.start)
}

// addName is useName for a new name. at is where the names end.
func addName(ed *editor, text []byte, at int) int {
	r := run(ed.bytes())
	names := r.names()
	i := bytes.IndexByte(r.uses(), 0)
	if i < 0 {
		i = names
	}
	if i == codec.MaxNames {
		return -1
	}
	if i < names {
		at = r.nameAt(i)
		r = ed.splice(at, 0, len(text))
	} else {
		r = ed.splice(at, 0, 2+len(text))
		copy(r[runSizesAt+2*names+2:], r[runSizesAt+2*names:at])
		copy(r[runSizesAt+names+1:], r[runSizesAt+names:runSizesAt+2*names])
		r[runNamesAt]++
		r.setItemsAt(at + 2)
		at += 2
	}
	copy(r[at:], text)
	r.setItemsAt(r.itemsAt() + len(text))
	r.sizes()[i], r.uses()[i] = byte(len(text)), 1
	return i
}

// releaseNames takes back the uses of a run's cells from at to end, and reports whether a name lost its last.
func releaseNames(m arena.Mem, at, end int) (unused bool) {
	for uses := runSizesAt + m.Byte(runNamesAt); at < end; {
		var head int
		head, at = smallUvarint(m, at)
		switch head & codec.CellFormMask {
		case codec.CellName:
			left := m.Byte(uses+head>>codec.CellFormBits) - 1
			m.SetByte(uses+head>>codec.CellFormBits, left)
			unused = unused || left == 0
		case codec.CellBytes:
			at += head >> codec.CellFormBits
		}
	}
	return unused
}

func dropUnusedNames(ed *editor) {
	r := run(ed.bytes())
	at := runSizesAt + 2*r.names()
	sizes, uses := r.sizes(), r.uses() // shrinking doesn't move the block
	for i, size := range sizes {
		if uses[i] > 0 {
			at += int(size)
		} else if size > 0 {
			sizes[i] = 0
			r.setItemsAt(r.itemsAt() - int(size))
			ed.splice(at, int(size), 0)
		}
	}
}
