package run

import (
	"bytes"
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// IndexOf returns the index and time of the item with these cells, in a run without names. If there is none, it
// returns -1 and 0.
func (r Run) IndexOf(cells []byte) (index int, time int64) {
	return r.find(cells, false)
}

// IndexOfStart is IndexOf for the first item whose cells start with these.
func (r Run) IndexOfStart(cells []byte) (index int, time int64) { return r.find(cells, true) }

func (r Run) find(cells []byte, mayGoOn bool) (index int, time int64) {
	if len(r) == 0 {
		return -1, 0
	}
	time = r.Oldest()
	for at, last := r.ItemsAt(), len(cells)-1; at < len(r); index++ {
		gap, cellsAt, end := r.Item(at)
		if index > 0 {
			time += gap
		}
		fits := end-cellsAt == len(cells) || mayGoOn && end-cellsAt > len(cells)
		if fits && (last < 0 || r[cellsAt+last] == cells[last]) && bytes.HasPrefix(r[cellsAt:], cells) {
			return index, time
		}
		at = end
	}
	return -1, 0
}

// CellsOf returns the cells of the i-th item.
func (r Run) CellsOf(i int) []byte {
	start, end, _ := r.locate(i)
	_, cellsAt, _ := r.Item(start)
	return r[cellsAt:end]
}

// EachItem visits the items of a run without names from the oldest on, while visit returns true.
func (r Run) EachItem(visit func(time int64, cells []byte) bool) {
	if len(r) == 0 {
		return
	}
	for first, at, time := r.ItemsAt(), r.ItemsAt(), r.Oldest(); at < len(r); {
		gap, cellsAt, end := r.Item(at)
		if at > first {
			time += gap
		}
		if at = end; !visit(time, r[cellsAt:end]) {
			return
		}
	}
}

// RemoveItem removes the i-th item of the run in ed, which has no names.
func RemoveItem(ed *block.Editor, i int) {
	r := Run(ed.Bytes())
	if i == 0 {
		DropItems(ed, r.Count()-1, 0)
		return
	}
	start, end, time := r.locate(i)
	gap, _, _ := r.Item(start)
	r.setCount(r.Count() - 1)
	if end == len(r) {
		r.setNewest(time - gap)
		ed.Splice(start, end-start, 0)
		return
	}
	// The item that follows takes over its gap.
	var space [binary.MaxVarintLen64]byte
	next, size := block.Uvarint(r, end)
	head := binary.AppendUvarint(space[:0], next+uint64(gap)<<codec.ItemSizeBits)
	copy(ed.Splice(start, end+size-start, len(head))[start:], head)
}

// Item is one of a sequence's, with its cells as an update has them.
type Item struct {
	Time  int64
	Cells []byte
}

// AppendItems appends a copy of each item at or after a time, from old to new.
func (r Run) AppendItems(items []Item, from int64) []Item {
	if r.Count() == 0 {
		return items
	}
	for at, time := r.ItemsAt(), r.Oldest(); at < len(r); {
		gap, cellsAt, end := r.Item(at)
		if at > r.ItemsAt() {
			time += gap
		}
		if time >= from {
			items = append(items, Item{time, r.expandCells(cellsAt, end)})
		}
		at = end
	}
	return items
}

// expandCells returns a copy of some cells, with each name spelt out.
func (r Run) expandCells(at, end int) []byte {
	cells := make([]byte, 0, end-at)
	for at < end {
		form, number, next := r.Cell(at)
		if form == codec.CellName {
			name := r[r.NameAt(number):][:r.Sizes()[number]]
			cells = append(binary.AppendUvarint(cells, uint64(len(name))<<codec.CellFormBits|codec.CellBytes), name...)
		} else {
			cells = append(cells, r[at:next]...)
		}
		at = next
	}
	return cells
}
