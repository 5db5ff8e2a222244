package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A sequence is one run, or a tree of them. Every leaf is within holdsItems.leafBytes, or has a single item.

// addToRun adds an item to the inline sequence in sp. That may hold an eighth more than its limit, so that one drop
// serves several writes. The surplus is always its oldest items, and no answer or digest includes them.
func (st *store) addToRun(o *object, sp *span, cells []byte, time int64) {
	if sp.start < sp.end && arena.MemOf(sp.block).Uint16(sp.start) >= o.Limit+(o.Limit+7)>>3 {
		dropItems(sp, o.Limit, o.horizon(st.stamp))
	}
	st.addItem(o, sp, time, cells)
}

// addToRuns is addToRun for a tree.
func (st *store) addToRuns(o *object, t *tree, in *input, time int64) {
	st.placeItem(o, t, in, time)
	if t.rows > int64(o.Limit) {
		var p path
		st.seek(&p, t, position{})
		var leaf leafEdit
		leaf.open(st, &p)
		dropItems(&leaf.span, leaf.rowsBefore-1, 0)
		st.closeLeaf(o, &p, &leaf)
	}
}

func (st *store) placeItem(o *object, t *tree, in *input, time int64) {
	var tie uint32
	for t.root != 0 {
		var p path
		st.seek(&p, t, latest(uint64(time)))
		r := run(st.block(p.leaf).body())
		if len(r)+in.storedBytes() <= holdsItems.leafBytes() {
			var leaf leafEdit
			leaf.open(st, &p)
			st.addItem(o, &leaf.span, time, in.cells)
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

// appendNewestOfTree is run.appendNewest for a tree.
func (st *store) appendNewestOfTree(dst []byte, t *tree, limit int, from int64) (_ []byte, count int) {
	if t.root == 0 {
		return dst, 0
	}
	var p path
	st.seek(&p, t, latest(1<<(8*codec.TimeBytes)))
	for start := len(dst); ; {
		r, n := run(st.block(p.leaf).body()), 0
		dst, n = r.appendNewest(dst, limit-count, from)
		if count += n; n < r.count() || len(dst)-start > maxAnswerBytes || !st.step(&p, -1) {
			return dst, count
		}
	}
}
