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
}

func newItemWalk(v *view) itemWalk {
	w := itemWalk{from: v.from, until: v.until, limit: v.Limit, skip: v.ask.Skip, wanted: min(v.ask.Last, v.Limit)}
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
func (st *store) eachRun(v *view, visit func(run.Run) bool) {
	if !v.isTree {
		if len(v.data) > 0 {
			visit(run.Run(v.data))
		}
		return
	}
	t := st.treeAt(v.data, 0)
	if t.Root == 0 {
		return
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Latest(math.MaxUint64))
	for visit(run.Run(st.Block(p.Leaf).Body())) && st.trees.Step(&p, -1) {
		v.leaves++
	}
}

// appendItems answers a question to a sequence. It is incomplete if it has fewer items than were asked for, and the
// limit has cut off one that is no earlier than the window.
func (st *store) appendItems(dst []byte, v *view, gap codec.Gap, from int64) []byte {
	w, head := newItemWalk(v), len(dst)
	dst = codec.BeginItems(dst, gap, from)
	start := len(dst)
	write := func(block codec.Block) {
		if len(dst)+block.Size() <= v.maxLength {
			dst = block.AppendTo(dst)
		} else {
			v.unwritten += block.Size()
		}
	}
	st.eachRange(v, func(r run.Run, low, high int) bool {
		first, end, more := w.pick(r, low, high)
		if first < end {
			write(r.Slice(first, end))
		}
		return more
	}, func(item pendingItem) bool {
		first, end, more := w.pickOf(1, 0, int(oneIf(item.time < w.until)))
		if first < end {
			var space [64]byte
			write(item.block(space[:0]))
		}
		return more
	})
	codec.EndItems(dst, start, w.picked)
	if w.wanted > 0 && gap == codec.GapNone && st.cutOff(v.object, w.passed, from) {
		codec.SetGap(dst[head:], codec.GapLimit)
	}
	return dst
}
