package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// noEnd is the end of a window that has none, as a bucket.
const noEnd = math.MaxUint64

// windowSum folds a counter's buckets from one up to, but not including, another.
type windowSum struct {
	fold        fold
	from, until uint64
	total
	floats *floatSum // takes the place of total for foldFloat
	found  bool      // some bucket is in the window
}

// addTable takes a table that lies in the pool.
func (s *windowSum) addTable(data []byte) {
	if len(data) == 0 {
		return
	}
	if t := packedAt(arena.MemOf(data), 0); s.fold == foldAdd && s.until == noEnd && t.isNarrow() {
		first := t.firstFrom(s.from, len(data))
		s.found = s.found || first < len(data)
		s.total = foldAdd.combine(s.total, total{a: t.sum(first, len(data))})
		return
	}
	var t table
	t.open(data)
	i, _ := t.search(s.from)
	if s.until != noEnd {
		t.cutAt(s.until)
	}
	s.found = s.found || i < t.rows
	if s.fold == foldFloat {
		s.floats.addRows(&t, i, 1)
	} else {
		s.total = s.fold.rows(s.total, &t, i)
	}
}

// sumTree reads the leaves in which the window starts and ends, and takes what lies between from the nodes above them.
func (st *store) sumTree(s *windowSum, t *tree) {
	if t.root == 0 || s.until <= s.from {
		return
	}
	var first path
	st.seek(&first, t, latest(s.from))
	s.addTable(st.block(first.leaf).body())
	if s.until == noEnd && s.fold != foldFloat {
		for level := range t.height {
			st.sumBranches(s, st.branches(first.nodes[level])[first.at[level]+1:], t.height-level-1)
		}
		return
	}
	var last path
	st.seek(&last, t, latest(s.until-1))
	if last.leaf != first.leaf {
		s.addTable(st.block(last.leaf).body())
	}
	for level := range t.height {
		branches, start, end := st.branches(first.nodes[level]), first.at[level]+1, last.at[level]
		if first.nodes[level] == last.nodes[level] {
			branches = branches[:max(start, end)]
		} else {
			st.sumBranches(s, st.branches(last.nodes[level])[:end], t.height-level-1)
		}
		st.sumBranches(s, branches[start:], t.height-level-1)
	}
}

// sumBranches adds all that is below some branches, whose children have the given height.
func (st *store) sumBranches(s *windowSum, branches []branch, height uint8) {
	s.found = s.found || len(branches) > 0
	if s.fold == foldFloat {
		st.addChildren(s.floats, branches, height)
	} else {
		s.total = s.fold.combine(s.total, s.fold.branches(branches))
	}
}

// sumWindow folds a view's counter. floats is needed only for foldFloat, and must be zero.
func (st *store) sumWindow(v *view, floats *floatSum) (sum total, found bool) {
	var s windowSum // filled in place, since a copy of a fresh struct stalls the processor
	s.fold, s.from, s.until, s.total, s.floats = v.fold, uint64(v.from/v.unit), noEnd, v.fold.identity(), floats
	if v.until != math.MaxInt64 {
		s.until = uint64(v.until / v.unit)
	}
	if v.isTree {
		st.sumTree(&s, st.treeAt(v.data, 0))
	} else {
		s.addTable(v.data)
	}
	s.addPending(v)
	return s.total, s.found
}

// count answers a question to a counter.
func (st *store) count(v *view) (codec.Form, int64) {
	if v.fold == foldFloat {
		var sum floatSum
		st.sumWindow(v, &sum)
		return floatAnswer(sum.round())
	}
	switch sum, found := st.sumWindow(v, nil); {
	case v.fold == foldAdd && sum.b != 0:
		return codec.FormOverflow, 0
	case v.fold == foldAdd:
		return codec.FormInt, sum.a
	case !found:
		return codec.FormNone, 0
	case v.inputKind == inputFloat:
		return codec.FormFloat, ordered(sum.a)
	default:
		return codec.FormInt, sum.a
	}
}

func floatAnswer(f float64) (codec.Form, int64) {
	if math.IsInf(f, 0) {
		return codec.FormOverflow, 0
	}
	return codec.FormFloat, bitsOf(f)
}
