package run

import (
	"bytes"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file keeps the strings that the items of a run share.

// intern returns cells as the run in ed stores them, and counts their uses of its names.
func (w *Writer) intern(textColumns uint32, ed *block.Editor, cells []byte) []byte {
	if len(w.cells) <= len(cells) {
		w.cells = make([]byte, 2*len(cells)+1)
	}
	from := arena.MemOf(cells)
	to := arena.MemOf(w.cells)
	n := 0
	for at, texts := 0, textColumns; at < len(cells); texts >>= 1 {
		head, end := from.Uvarint(at)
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
func useName(ed *block.Editor, text []byte) int {
	m, sizes := arena.MemOf(ed.Block), ed.Start+HeaderBytes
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
	return addName(ed, text, end-ed.Start)
}

// addName is useName for a new name. at is where the names end.
func addName(ed *block.Editor, text []byte, at int) int {
	r := Run(ed.Bytes())
	names := r.names()
	i := bytes.IndexByte(r.uses(), 0)
	if i < 0 {
		i = names
	}
	if i == codec.MaxNames {
		return -1
	}
	if i < names {
		at = r.NameAt(i)
		r = ed.Splice(at, 0, len(text))
	} else {
		r = ed.Splice(at, 0, 2+len(text))
		copy(r[HeaderBytes+2*names+2:], r[HeaderBytes+2*names:at])
		copy(r[HeaderBytes+names+1:], r[HeaderBytes+names:HeaderBytes+2*names])
		r[runNamesAt]++
		r.setItemsAt(at + 2)
		at += 2
	}
	copy(r[at:], text)
	r.setItemsAt(r.ItemsAt() + len(text))
	r.Sizes()[i], r.uses()[i] = byte(len(text)), 1
	return i
}

// releaseNames takes back the uses of a run's cells from at to end, and reports whether a name lost its last.
func releaseNames(m arena.Mem, at, end int) (unused bool) {
	for uses := HeaderBytes + m.Byte(runNamesAt); at < end; {
		var head int
		head, at = m.Uvarint(at)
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

func dropUnusedNames(ed *block.Editor) {
	r := Run(ed.Bytes())
	at := HeaderBytes + 2*r.names()
	sizes, uses := r.Sizes(), r.uses() // shrinking doesn't move the block
	for i, size := range sizes {
		if uses[i] > 0 {
			at += int(size)
		} else if size > 0 {
			sizes[i] = 0
			r.setItemsAt(r.ItemsAt() - int(size))
			ed.Splice(at, int(size), 0)
		}
	}
}
