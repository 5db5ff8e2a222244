package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A set's list is a sequence with one item for each of its newest members: the member's value, at the time when it was
// last seen. A member that has dropped off its end can come back only with a later time, so the list is exact in
// whatever order events arrive.

func (o *object) isList() bool { return o.hidden && o.content == holdsItems }

// removeFromList removes a member's item from the list that record is narrowed to. It reports whether to add the new
// item, which is so unless the member has a later one.
func (st *store) removeFromList(o *object, record *editor, s section, cell []byte, time int64) (add bool) {
	if cell[0] == 0 {
		return true // it stands for a member whose value was erased, and there may be several
	}
	if s.form() != formTree {
		i, seen := run(record.bytes()).indexOf(cell)
		if i >= 0 && seen <= time {
			removeItem(record, i)
		}
		return seen <= time
	}
	t := st.treeAt(record.bytes(), 0)
	if t.root == 0 {
		return true
	}
	var p path
	st.seek(&p, t, position{})
	for {
		i, seen := run(st.block(p.leaf).body()).indexOf(cell)
		if i >= 0 && seen <= time {
			var leaf leafEdit
			leaf.open(st, &p)
			removeItem(&leaf.editor, i)
			st.closeLeaf(o, &p, &leaf)
		}
		if i >= 0 || !st.step(&p, 1) {
			return seen <= time
		}
	}
}

// indexOf returns the index and time of the item with these cells, in a run without names. If there is none, it
// returns -1 and 0.
func (r run) indexOf(cells []byte) (index int, time int64) {
	if len(r) == 0 {
		return -1, 0
	}
	time = r.oldest()
	for at := r.itemsAt(); at < len(r); index++ {
		gap, cellsAt, end := r.item(at)
		if index > 0 {
			time += gap
		}
		if bytes.Equal(r[cellsAt:end], cells) {
			return index, time
		}
		at = end
	}
	return -1, 0
}

// removeItem removes the i-th item of the run in ed, which has no names.
func removeItem(ed *editor, i int) {
	r := run(ed.bytes())
	if i == 0 {
		dropItems(ed, r.count()-1, 0)
		return
	}
	start, end, time := r.locate(i)
	gap, _, _ := r.item(start)
	r.setCount(r.count() - 1)
	if end == len(r) {
		r.setNewest(time - gap)
		ed.splice(start, end-start, 0)
		return
	}
	// The item that follows takes over its gap.
	var space [binary.MaxVarintLen64]byte
	next, size := uvarint(r, end)
	head := binary.AppendUvarint(space[:0], next+uint64(gap)<<codec.ItemSizeBits)
	copy(ed.splice(start, end+size-start, len(head))[start:], head)
}
