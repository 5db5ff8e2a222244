package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
)

// contents lists what the trees of an object hold, in the order in which its section names them.
func (o *object) contents() []tree.Content {
	switch o.Kind {
	case schema.Distinct:
		return []tree.Content{tree.HoldsMembers, tree.HoldsBuckets}
	case schema.Sequence:
		return []tree.Content{tree.HoldsItems}
	default:
		return []tree.Content{tree.HoldsBuckets}
	}
}

func (o *object) emptyTree(number uint32, c tree.Content) tree.Tree {
	t := tree.Tree{Number: number, Entity: o.entity, Object: o.ID, Content: c, Fold: o.fold, State: tree.Live}
	if c == tree.HoldsBuckets && o.Kind == schema.Distinct {
		t.Fold = table.FoldAdd
	}
	return t
}

// promote turns the inline section that record is narrowed to into a tree.
func (st *store) promote(o *object, record *block.Editor, s block.Section) {
	if o.content == tree.HoldsItems {
		run.DropItems(record, st.retained(o), 0)
	}
	var space [8]byte
	numbers := space[:0]
	for _, c := range o.contents() {
		number := st.trees.UnusedNumber()
		t := st.trees.At(number)
		*t = o.emptyTree(number, c)
		t.Referenced = true
		numbers = binary.LittleEndian.AppendUint32(numbers, number)
	}
	if len(record.Bytes()) > 0 {
		leaf := st.NewBlock(record.Bytes(), 0)
		st.trees.AddLeaf(st.size(o), st.treeAt(numbers, 0), &leaf)
		if o.Kind == schema.Distinct {
			st.countMembers(o, st.treeAt(numbers, 1), leaf.Bytes())
		}
	}
	record.SetForm(&s, block.FormTree, numbers)
	record.Block[2] |= block.HasTrees
}

// demote turns the tree section that record is narrowed to back into an inline one, if it has shrunk well enough.
func (st *store) demote(o *object, record *block.Editor, s *block.Section) {
	t := st.treeAt(record.Bytes(), 0)
	if t.Height > 0 || t.Root == 0 || int(t.Bytes) > t.Content.LeafBytes()/2 || len(record.Block) > largeRecordBytes/2 {
		return
	}
	leaf := st.Block(t.Root)
	if t.Content == tree.HoldsMembers && leaf.Era() != st.Era {
		return // it has yet to be trimmed
	}
	for i := range o.contents() {
		st.markDead(st.treeAt(record.Bytes(), i), o)
	}
	record.SetForm(s, block.FormInline, leaf.Body())
}

// markDead leaves a tree to the sweep. o is nil if its object was dropped.
func (st *store) markDead(t *tree.Tree, o *object) {
	t.State, t.DiedIn = tree.Dead, st.Serial
	if o != nil {
		st.sizes[o.ordinal] -= t.Bytes
	}
}

// trimFront drops what is before horizon, in ms, from at most limit leaves at the start of a tree of buckets or items.
// It returns how many leaves it changed.
func (st *store) trimFront(o *object, t *tree.Tree, horizon int64, limit int) (changed int) {
	for ; changed < limit && t.Root != 0; changed++ {
		var p tree.Path
		st.trees.Seek(&p, t, tree.Position{})
		if !st.hasExpired(o, t.Content, st.Block(p.Leaf).Body(), horizon) {
			break
		}
		var leaf tree.LeafEdit
		leaf.Open(&st.trees, &p)
		st.trim(o, t.Content, &leaf.Editor, horizon)
		st.trees.CloseLeaf(st.size(o), &p, &leaf)
	}
	return changed
}
