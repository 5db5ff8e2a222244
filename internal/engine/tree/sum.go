package tree

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/table"
)

// Sum reads the leaves in which the window starts and ends, and takes what lies between from the nodes above them.
func (f *Forest) Sum(s *table.WindowSum, t *Tree) {
	if t.Root == 0 || s.Until <= s.From {
		return
	}
	var first Path
	f.Seek(&first, t, Latest(s.From))
	s.AddTable(f.block(first.Leaf).Body())
	if s.Until == table.NoEnd && s.Fold != table.FoldFloat {
		for level := range t.Height {
			f.sumBranches(s, f.branches(first.nodes[level])[first.At[level]+1:], t.Height-level-1)
		}
		return
	}
	var last Path
	f.Seek(&last, t, Latest(s.Until-1))
	if last.Leaf != first.Leaf {
		s.AddTable(f.block(last.Leaf).Body())
	}
	for level := range t.Height {
		branches := f.branches(first.nodes[level])
		start := first.At[level] + 1
		end := last.At[level]
		if first.nodes[level] == last.nodes[level] {
			branches = branches[:max(start, end)]
		} else {
			f.sumBranches(s, f.branches(last.nodes[level])[:end], t.Height-level-1)
		}
		f.sumBranches(s, branches[start:], t.Height-level-1)
	}
}

// sumBranches adds all that is below some branches, whose children have the given height.
func (f *Forest) sumBranches(s *table.WindowSum, branches []Branch, height uint8) {
	s.Found = s.Found || len(branches) > 0
	if s.Fold == table.FoldFloat {
		f.addChildren(s.Floats, branches, height)
	} else {
		s.Total = s.Fold.Combine(s.Total, sumOfBranches(s.Fold, branches))
	}
}

// Every node of a tree of table.FoldFloat has a table.FloatSum of all that is below it. Those along the right edge miss the writes
// to the last leaf, which are nearly all writes; no window uses them.

func (f *Forest) sumOf(node arena.Ref) *table.FloatSum {
	return arena.At[table.FloatSum](f.pool, f.header(node).sum())
}

// addChildren adds all that is below some branches, whose children have the given height.
func (f *Forest) addChildren(s *table.FloatSum, branches []Branch, height uint8) {
	for i := range branches {
		if height == 0 {
			s.AddTable(f.block(branches[i].child).Body(), 1)
		} else {
			s.AddSum(f.sumOf(branches[i].child))
		}
	}
}

// newFloatSum returns a block with the sum of all that is below some branches.
func (f *Forest) newFloatSum(branches []Branch, height uint8) arena.Ref {
	ref := f.heap.Alloc(table.FloatSumClass)
	sum := arena.At[table.FloatSum](f.pool, ref)
	*sum = table.FloatSum{}
	f.addChildren(sum, branches, height)
	return ref
}

// trackLeaf takes a leaf's rows out of the floatSums on a path if sign is -1, and puts them in if it is 1.
func (f *Forest) trackLeaf(p *Path, data []byte, sign int64) {
	if p.Tree.Fold == table.FoldFloat {
		f.trackFloats(p, data, sign)
	}
}

func (f *Forest) trackFloats(p *Path, data []byte, sign int64) {
	if _, followed := f.Following(p); !followed {
		return
	}
	var rows table.FloatSum
	rows.AddTable(data, sign)
	for _, node := range p.nodes[:p.Tree.Height] {
		f.sumOf(node).AddSum(&rows)
	}
}

// AddToSums folds a value that was added to the path's leaf into the branches above it.
func (f *Forest) AddToSums(p *Path, value table.Total) {
	if fold := p.Tree.Fold; fold.Summarised() {
		for level := range int(p.Tree.Height) {
			b := f.branchAt(p, level)
			b.Sum = fold.Combine(b.Sum, value)
		}
	}
}
