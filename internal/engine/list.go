package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A set's list is a sequence with one item for each of its newest members: the member's value, at the time when it was
// last seen. A member that has dropped off its end can come back only with a later time, so the list is exact in
// whatever order events arrive.

func (o *object) isList() bool { return o.hidden && o.content == tree.HoldsItems }

// removeFromList removes a member's item from the list that record is narrowed to. It reports whether to add the new
// item, which is so unless the member has a later one.
func (st *recordState) removeFromList(o *object, record *block.Editor, form block.Form, cell []byte, time int64) (add bool) {
	if isOfUnknownMember(cell) || cell[0] == 0 && st.rules < codec.RulesV4 {
		return true
	}
	if form != block.FormTree {
		i, seen := st.findListed(o, record.Bytes(), cell)
		if i >= 0 && seen <= time {
			run.RemoveItem(record, i)
		}
		return seen <= time
	}
	t := st.treeAt(record.Bytes(), 0)
	if t.Root == 0 {
		return true
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Position{})
	for {
		i, seen := st.findListed(o, st.Block(p.Leaf).Body(), cell)
		if i >= 0 && seen <= time {
			var leaf tree.LeafEdit
			leaf.Open(&st.trees, &p)
			run.RemoveItem(&leaf.Editor, i)
			st.trees.CloseLeaf(st.size(o), &p, &leaf)
		}
		if i >= 0 || !st.trees.Step(&p, 1) {
			return seen <= time
		}
	}
}

// blankFor returns the cells that take the place of an erased value, which has a hash from mentionAt. A list's item keeps
// that hash in a second cell, which answers don't show, so that the member still has only one item.
func (st *recordState) blankFor(o *object, hash uint64) []byte {
	if !o.isList() || st.rules < codec.RulesV4 {
		return []byte{codec.CellNumber}
	}
	return appendBlankedMember(nil, hash)
}

func appendBlankedMember(dst []byte, hash uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, codec.CellNumber, 8<<codec.CellFormBits|codec.CellBytes), hash)
}

func isBlankedMember(cells []byte) bool {
	return len(cells) > 8 && bytes.Equal(cells, appendBlankedMember(nil, binary.LittleEndian.Uint64(cells[len(cells)-8:])))
}

// memberOfItem returns equal bytes for two items of a list if they are of one member, even if an erasure has blanked one of them.
// It may append to space.
func (st *recordState) memberOfItem(space []byte, o *object, cells []byte) []byte {
	if cells[0] == 0 || !st.hasBlocked {
		return cells
	}
	hash, _, _ := st.mentionAt(o, cells, 0)
	return appendBlankedMember(space, hash)
}

// isOfUnknownMember reports whether a list's item was blanked by rules that kept no hash. Several members may have such an item.
func isOfUnknownMember(cells []byte) bool { return len(cells) == 1 && cells[0] == 0 }

// findListed is r.IndexOf for a list, in which either the member's item or the given cell may be blanked.
func (st *recordState) findListed(o *object, r run.Run, cell []byte) (index int, seen int64) {
	index, seen = r.IndexOf(cell)
	if index >= 0 || st.rules < codec.RulesV4 || !st.hasBlocked {
		return index, seen
	}
	var room [16]byte
	if cell[0] != 0 {
		return r.IndexOf(st.memberOfItem(room[:0], o, cell))
	}
	for i, it := range r.AppendItems(nil, 0) {
		if bytes.Equal(st.memberOfItem(room[:0], o, it.Cells), cell) {
			return i, it.Time
		}
	}
	return -1, 0
}
