package engine

import (
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
)

// contents lists what the trees of an object hold, in the order in which its section names them.
func (o *object) contents() []tree.Content {
	switch o.content {
	case tree.HoldsMembers:
		return []tree.Content{tree.HoldsMembers, tree.HoldsBuckets}
	case tree.HoldsItems:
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

// newTree returns an empty tree, for a record to name.
func (st *recordState) newTree(o *object, c tree.Content) *tree.Tree {
	number := st.trees.UnusedNumber()
	t := st.trees.At(number)
	*t = o.emptyTree(number, c)
	t.Referenced = true
	return t
}

// An object stays in its record while it is within these limits, since a write to a tree costs several cache and TLB
// misses more. They are no part of the format, and copies may differ in them.
const (
	maxInlineBytes = 4080
	maxInlineRows  = 510 // of a table, of which a snapshot allows 512
	// alwaysInlineBytes are within every limit, since a row takes two bytes at least.
	alwaysInlineBytes = 2 * maxInlineRows
)

// inlineLimits returns the most bytes, and the most rows or items, that a section may have.
func (st *recordState) inlineLimits(c tree.Content) (bytes, rows int) {
	if c == tree.HoldsItems {
		return min(st.shared.inlineBytes, c.LeafBytes()), math.MaxInt
	}
	return st.shared.inlineBytes, maxInlineRows
}

// outgrows reports whether a section's bytes are past its limits.
func (st *recordState) outgrows(c tree.Content, data []byte) bool {
	bytes, rows := st.inlineLimits(c)
	return len(data) > alwaysInlineBytes && (len(data) > bytes || c.RowsIn(data) > rows)
}

// promoteIfLarge promotes the section that record is narrowed to, if it is too large by itself or for its record. A
// section that names trees is never that.
func (st *recordState) promoteIfLarge(o *object, record *block.Editor) {
	// An object may hold expired rows or items, but they must not be what promotes it.
	tooLarge := st.outgrows(o.content, record.Bytes())
	if tooLarge && st.hasExpired(o, o.content, record.Bytes(), st.storedFrom(o)) {
		st.trim(o, o.content, record, st.storedFrom(o))
		tooLarge = st.outgrows(o.content, record.Bytes())
	}
	if tooLarge || (len(record.Block) > largeRecordBytes && len(record.Bytes()) > tinySectionBytes) {
		st.promote(o, record)
	}
}

// promote turns the inline section that record is narrowed to into a tree.
func (st *recordState) promote(o *object, record *block.Editor) {
	if o.content == tree.HoldsItems {
		run.DropItems(record, st.retained(o), 0)
	}
	var space [8]byte
	numbers := space[:0]
	for _, c := range o.contents() {
		numbers = binary.LittleEndian.AppendUint32(numbers, st.newTree(o, c).Number)
	}
	if len(record.Bytes()) > 0 {
		leaf := st.NewBlock(record.Bytes(), 0)
		leaf.Block.SetEra(record.Block.Era())
		st.trees.AddLeaf(st.size(o), st.treeAt(numbers, 0), &leaf)
		if o.Kind == schema.Distinct {
			st.countMembers(o, st.treeAt(numbers, 1), leaf.Bytes())
		}
		st.trees.SplitLargeLeaves(st.size(o), st.treeAt(numbers, 0))
	}
	s := record.Block.FindTag(o.tag)
	record.SetForm(&s, block.FormTree, numbers)
	record.Block[2] |= block.HasTrees
}

// demote turns the tree section that record is narrowed to back into an inline one, if it has shrunk to half of what is
// promoted.
func (st *recordState) demote(o *object, record *block.Editor, s *block.Section) {
	t := st.treeAt(record.Bytes(), 0)
	bytes, rows := st.inlineLimits(t.Content)
	if t.Root == 0 || int(t.Bytes) > bytes/2 || int(t.Rows) > rows/2 || len(record.Block) > largeRecordBytes/2 {
		return
	}
	var space [16][]byte
	leaves, trimmed := space[:0], true
	st.trees.EachLeaf(t, func(leaf block.Block) {
		leaves = append(leaves, leaf.Body())
		trimmed = trimmed && (t.Content != tree.HoldsMembers || leaf.Era() == st.Era)
	})
	if !trimmed || (t.Content == tree.HoldsItems && len(leaves) > 1) {
		return
	}
	data := leaves[0]
	if len(leaves) > 1 {
		data = st.scratch.Tables.Join(leaves...)
	}
	if len(data) > bytes/2 { // its columns are as wide as the widest leaf's
		return
	}
	for i := range o.contents() {
		st.markDead(st.treeAt(record.Bytes(), i), o)
	}
	record.SetForm(s, block.FormInline, data)
}

// markDead marks a tree as unreferenced, so that the sweep frees it a leaf at a time. o is nil if its object was
// dropped.
func (st *recordState) markDead(t *tree.Tree, o *object) {
	t.State, t.DiedIn = tree.Dead, st.Serial
	if o != nil {
		st.usage[o.ordinal].bytes -= t.Bytes
	}
}

// freeDeadTree frees all of a tree that has just died. A running snapshot first gets the leaves that it lacks.
func (st *recordState) freeDeadTree(t *tree.Tree) {
	if t.Root != 0 {
		st.trees.EachLeaf(t, func(leaf block.Block) { st.PreserveLeaf(t, leaf) })
		st.trees.FreeSubtree(t.Root, t.Height)
	}
	st.trees.Release(t)
}

// trimFront drops what is before horizon, in ms, from at most limit leaves at the start of a tree of buckets or items.
// It returns how many leaves it changed.
func (st *recordState) trimFront(o *object, t *tree.Tree, horizon int64, limit int) (changed int) {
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
