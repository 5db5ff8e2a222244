package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// itemWalk goes through a sequence's runs from the newest on, and picks the items that a question asks for.
type itemWalk struct {
	from, until  int64
	limit        int
	skip, wanted int // what is left of each
	passed       int // items at or after from, picked or not
	picked       int
	stopped      bool // by its visitor
}

func (st *recordState) newItemWalk(v *view) itemWalk {
	w := itemWalk{from: v.from, until: v.until, limit: st.limitOf(v), skip: v.ask.Skip, wanted: min(v.ask.Last, v.Limit)}
	if v.ask.All {
		w.wanted = v.Limit + 1
	}
	return w
}

// pick returns which of a run's items, from low up to high, belong in the answer, and whether earlier ones may too.
func (w *itemWalk) pick(r run.Run, low, high int) (first, end int, more bool) {
	countBefore := func(time int64) int { return min(max(r.CountBefore(time), low), high) - low }
	first, end, more = w.pickOf(high-low, countBefore(w.from), countBefore(w.until))
	return low + first, low + end, more
}

// pickOf is pick for count items, given how many are before the window, and how many before its end.
func (w *itemWalk) pickOf(count, early, beforeEnd int) (first, end int, more bool) {
	end = max(beforeEnd, early)
	skipped := min(w.skip, end-early)
	end -= skipped
	pastLimit := w.passed + count - w.limit
	first = min(max(early, end-w.wanted, pastLimit), end)
	w.skip, w.wanted = w.skip-skipped, w.wanted-(end-first)
	w.passed, w.picked = w.passed+count-early, w.picked+end-first
	return first, end, early == 0 && w.wanted > 0
}

// eachRun visits a sequence's runs from the newest on, while visit returns true.
func (st *recordState) eachRun(v *view, visit func(run.Run) bool) {
	if !v.isTree {
		if len(v.data) > 0 {
			visit(run.Run(v.data))
		}
		return
	}
	t := st.treeOf(v, 0)
	if t.Root == 0 {
		return
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Latest(math.MaxUint64))
	for visit(run.Run(st.Block(p.Leaf).Body())) && st.trees.Step(&p, -1) {
		v.leaves++
	}
}

// eachBlock visits the items that a walk picks, with their number, from the newest on, while visit returns true. A pending
// item comes as the cells of a block of its own. isCut says that there were fewer items than the walk wanted, and that the
// sequence's limit has cut off one that is no earlier than the window.
func (st *recordState) eachBlock(v *view, w *itemWalk, visit func(block codec.Block, items int) bool) (isCut bool) {
	st.eachRange(v, func(r run.Run, low, high int) bool { return w.visitRun(r, low, high, visit) },
		func(item pendingItem) bool { return w.visitLoose(item, visit) })
	return !w.isSettled() && st.cutOff(w.limit, w.passed, v.start)
}

// visitRun visits the items that the walk picks of a range, and reports whether the walk goes on.
func (w *itemWalk) visitRun(r run.Run, low, high int, visit func(block codec.Block, items int) bool) bool {
	first, end, more := w.pick(r, low, high)
	w.stopped = w.stopped || first < end && !visit(r.Slice(first, end), end-first)
	return more && !w.stopped
}

// visitLoose is visitRun for a pending item of the window.
func (w *itemWalk) visitLoose(item pendingItem, visit func(block codec.Block, items int) bool) bool {
	first, end, more := w.pickOf(1, 0, int(oneIf(item.time < w.until)))
	w.stopped = w.stopped || first < end && !visit(codec.Block{Newest: item.time, Items: item.cells, Bare: true}, 1)
	return more && !w.stopped
}

// isSettled reports whether the walk has ended before the window did, so that no older item could change its answer.
func (w *itemWalk) isSettled() bool { return w.stopped || w.wanted <= 0 }

// oldestNeeded returns the time of the oldest item if a question finds all the last items that it asks for, and otherwise from.
// No earlier event could change its answer.
func (st *recordState) oldestNeeded(v *view, from int64) int64 {
	w, oldest := st.newItemWalk(v), int64(math.MaxInt64)
	st.eachRange(v, func(r run.Run, low, high int) bool {
		first, end, more := w.pick(r, low, high)
		if first < end {
			oldest = min(oldest, r.Slice(first, first+1).Newest)
		}
		return more
	}, func(item pendingItem) bool {
		return w.visitLoose(item, func(codec.Block, int) bool { oldest = min(oldest, item.time); return true })
	})
	if !w.isSettled() || w.picked == 0 {
		return from
	}
	return oldest
}

// appendItems answers a question to a sequence.
func (st *recordState) appendItems(dst []byte, v *view, gap codec.Gap, from int64) []byte {
	w, head := st.newItemWalk(v), len(dst)
	dst = codec.BeginItems(dst, gap, from)
	start := len(dst)
	isCut := st.eachBlock(v, &w, func(block codec.Block, _ int) bool {
		if len(dst)+block.Size() <= v.maxLength {
			dst = block.AppendTo(dst)
		} else {
			v.unwritten += block.Size()
		}
		return v.unwritten == 0 || !v.ask.IsRider // which is declined, and needn't be measured
	})
	codec.EndItems(dst, start, w.picked)
	codec.SetGap(dst[head:], gap.OfItems(isCut))
	return dst
}
