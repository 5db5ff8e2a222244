package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A sequence is one run, or a tree of them. Every leaf is within holdsItems.leafBytes, or has a single item.

// retained returns how many items a sequence keeps. Answers hold its limit at most. The one item past that is there
// for its time, which tells whether a window had more.
func (st *store) retained(o *object) int {
	if st.rules < codec.RulesV2 {
		return o.Limit
	}
	return o.Limit + 1
}

// retainsFrom reports whether a sequence's item past its limit is sure to be there if it is no earlier than a time.
// One that was saved under RulesV1 is on some copies at best.
func (st *store) retainsFrom(time int64) bool {
	return st.rules >= codec.RulesV2 && (st.upgradedAt == 0 || time > st.upgradedAt+maxEarliness)
}

// cutOff reports whether a sequence that has so many items from a time on may have had more than its limit.
func (st *store) cutOff(o *object, items int, from int64) bool {
	return items > o.Limit || (items == o.Limit && !st.retainsFrom(from))
}

// addToRun adds an item to the inline sequence in ed. That may hold an eighth more than it retains, so that one drop
// serves several writes. The surplus is always its oldest items, and no answer or digest includes them.
func (st *store) addToRun(o *object, ed *editor, cells []byte, time int64) {
	keep := st.retained(o)
	if ed.start < ed.end && arena.MemOf(ed.block).Uint16(ed.start) >= keep+(keep+7)>>3 {
		dropItems(ed, keep, o.horizon(st.stamp))
	}
	st.addItem(o, ed, time, cells)
}

// addToRuns is addToRun for a tree.
func (st *store) addToRuns(o *object, t *tree, in *input, time int64) {
	st.placeItem(o, t, in, time)
	if t.rows > int64(st.retained(o)) {
		var p path
		st.seek(&p, t, position{})
		var leaf leafEdit
		leaf.open(st, &p)
		dropItems(&leaf.editor, leaf.rowsBefore-1, 0)
		st.closeLeaf(o, &p, &leaf)
	}
}

func (st *store) placeItem(o *object, t *tree, in *input, time int64) {
	var tie uint32
	for t.root != 0 {
		var p path
		st.seek(&p, t, latest(uint64(time)))
		r := run(st.block(p.leaf).body())
		// A leaf that has lost its oldest items starts later than its position, and the item may go back into that place.
		tie = 0
		if start := st.start(&p); start.key == uint64(time) {
			tie = uint32(start.tie)
		}
		if len(r)+in.storedBytes() <= holdsItems.leafBytes() {
			var leaf leafEdit
			leaf.open(st, &p)
			oldest := time < r.oldest()
			st.addItem(o, &leaf.editor, time, in.cells)
			if oldest {
				run(leaf.bytes()).setTie(tie)
			}
			st.closeLeaf(o, &p, &leaf)
			return
		}
		if r.count() == 1 {
			if r.oldest() == time {
				tie = r.tie() + 1
			}
			break
		}
		st.splitLeaf(o, &p)
	}
	leaf := st.newBlock(nil, runSizesAt+in.storedBytes())
	st.addItem(o, &leaf, time, in.cells)
	run(leaf.bytes()).setTie(tie)
	st.addLeaf(o, t, &leaf)
}
