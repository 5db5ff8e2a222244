package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
)

// A set's list is a sequence with one item for each of its newest members: the member's value, at the time when it was
// last seen. A member that has dropped off its end can come back only with a later time, so the list is exact in
// whatever order events arrive.

func (o *object) isList() bool { return o.hidden && o.content == tree.HoldsItems }

// removeFromList removes a member's item from the list that record is narrowed to. It reports whether to add the new
// item, which is so unless the member has a later one.
func (st *store) removeFromList(o *object, record *block.Editor, form block.Form, cell []byte, time int64) (add bool) {
	if cell[0] == 0 {
		return true // it stands for a member whose value was erased, and there may be several
	}
	if form != block.FormTree {
		i, seen := run.Run(record.Bytes()).IndexOf(cell)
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
		i, seen := run.Run(st.Block(p.Leaf).Body()).IndexOf(cell)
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
