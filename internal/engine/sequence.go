package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A sequence is one run, or a tree of them. Every leaf is within tree.HoldsItems.LeafBytes, or has a single item.

// retained returns how many items a sequence keeps. Answers hold its limit at most. The one item past that is there
// for its time, which tells whether a window had more.
func (st *recordState) retained(o *object) int {
	if st.rules < codec.RulesV2 || o.isTable {
		return o.Limit
	}
	return o.Limit + 1
}

// retainsFrom reports whether a sequence's item past its limit is sure to be there if it is no earlier than a time.
// One that was saved under RulesV1 is on some copies at best.
func (st *recordState) retainsFrom(time int64) bool {
	return st.rules >= codec.RulesV2 && (st.upgradedAt == 0 || time > st.upgradedAt+maxEarliness)
}

// cutOff reports whether a sequence that has so many items from a time on may have had more than its limit.
func (st *recordState) cutOff(limit, items int, from int64) bool {
	return items > limit || (items == limit && !st.retainsFrom(from))
}

// addToRun adds an item to the inline sequence in ed. That may hold an eighth more than it retains, so that one drop
// serves several writes. The surplus is always its oldest items, and no answer or digest includes them.
func (st *recordState) addToRun(o *object, ed *block.Editor, cells []byte, time int64) {
	if o.isTable {
		st.setRow(o, ed, cells, time)
		return
	}
	keep := st.retained(o)
	if ed.Start < ed.End && arena.MemOf(ed.Block).Uint16(ed.Start) >= keep+(keep+7)>>3 {
		run.DropItems(ed, keep, o.horizon(st.stamp))
	}
	st.scratch.Runs.AddItem(o.textColumns, ed, time, cells)
}

// addToRuns is addToRun for a tree.
func (st *recordState) addToRuns(o *object, t *tree.Tree, in *input, time int64) {
	if o.isTable && !o.takesVersion(st.runOfLargeRow(t), in.cells, time) {
		return
	}
	st.placeItem(o, t, in, time)
	st.indexItem(t, in.cells, time)
	st.dropOldestItems(o, t, st.retained(o))
}

func (st *recordState) dropOldestItems(o *object, t *tree.Tree, keep int) {
	for surplus := int(t.Rows) - keep; surplus > 0; surplus = int(t.Rows) - keep {
		var p tree.Path
		st.trees.Seek(&p, t, tree.Position{})
		var leaf tree.LeafEdit
		leaf.Open(&st.trees, &p)
		run.DropItems(&leaf.Editor, max(leaf.RowsBefore-surplus, 0), 0)
		st.trees.CloseLeaf(st.size(o), &p, &leaf)
	}
}

func (st *recordState) placeItem(o *object, t *tree.Tree, in *input, time int64) {
	var tie uint32
	for t.Root != 0 {
		var p tree.Path
		st.trees.Seek(&p, t, tree.Latest(uint64(time)))
		r := run.Run(st.Block(p.Leaf).Body())
		// A leaf that has lost its oldest items starts later than its position, and the item may go back into that place.
		tie = 0
		if start := st.trees.Start(&p); start.Key == uint64(time) {
			tie = uint32(start.Tie)
		}
		if len(r)+in.storedBytes() <= tree.HoldsItems.LeafBytes() {
			var leaf tree.LeafEdit
			leaf.Open(&st.trees, &p)
			oldest := time < r.Oldest()
			st.scratch.Runs.AddItem(o.textColumns, &leaf.Editor, time, in.cells)
			if oldest {
				run.Run(leaf.Bytes()).SetTie(tie)
			}
			st.trees.CloseLeaf(st.size(o), &p, &leaf)
			return
		}
		if r.Count() == 1 {
			if r.Oldest() == time {
				tie = r.Tie() + 1
			}
			break
		}
		st.trees.SplitLeaf(st.size(o), &p)
	}
	leaf := st.NewBlock(nil, run.HeaderBytes+in.storedBytes())
	st.scratch.Runs.AddItem(o.textColumns, &leaf, time, in.cells)
	run.Run(leaf.Bytes()).SetTie(tie)
	st.trees.AddLeaf(st.size(o), t, &leaf)
}
