package tree

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
)

// This file changes a tree: it edits, splits, adds and removes leaves. tree.go has the nodes, and finds a leaf.

// LeafEdit is a leaf that is open for a change.
type LeafEdit struct {
	block.Editor
	bytesBefore, RowsBefore int
}

// Open starts a change to the path's leaf. The caller must end it with CloseLeaf.
func (leaf *LeafEdit) Open(f *Forest, p *Path) {
	leaf.Editor.Open(f.heap, p.Leaf)
	f.snapshots.PreserveLeaf(p.Tree, leaf.Block)
	leaf.bytesBefore, leaf.RowsBefore = len(leaf.Block), p.Tree.Content.RowsIn(leaf.Bytes())
	f.trackLeaf(p, leaf.Bytes(), -1)
}

// CloseLeaf stores a changed leaf, and removes it if it is empty.
func (f *Forest) CloseLeaf(size *int64, p *Path, leaf *LeafEdit) {
	t, length := p.Tree, len(leaf.Block)
	t.Rows += int64(t.Content.RowsIn(leaf.Bytes()) - leaf.RowsBefore)
	f.trackLeaf(p, leaf.Bytes(), 1)
	if len(leaf.Bytes()) == 0 {
		leaf.Free()
		f.Unlink(p)
		length = 0
	} else if leaf.Ref != p.Leaf {
		p.Leaf = leaf.Ref
		f.link(p, int(t.Height), leaf.Ref)
	}
	if t.Height == 1 && int(p.At[0])+1 == f.header(t.Root).branches() {
		t.lastLeaf, t.lastBranch = p.Leaf, t.Root+nodeHeaderBytes+arena.Ref(p.At[0])*branchBytes
	}
	t.Bytes += int64(length - leaf.bytesBefore)
	*size += int64(length - leaf.bytesBefore)
}

// RowsIn returns the number of rows or items in a leaf's body.
func (c Content) RowsIn(data []byte) int {
	if c == HoldsItems {
		return run.Run(data).Count()
	}
	return table.Rows(data)
}

// branchTo describes a leaf that isn't empty.
func (f *Forest) branchTo(t *Tree, leaf arena.Ref) Branch {
	b, data := Branch{child: leaf}, f.block(leaf).Body()
	if t.Content == HoldsItems {
		b.Position = Position{uint64(run.Run(data).Oldest()), uint64(run.Run(data).Tie())}
		return b
	}
	var rows table.Table
	rows.Open(data)
	b.Key = rows.Key(0)
	if t.Fold.Summarised() {
		b.Sum = t.Fold.Rows(t.Fold.Identity(), &rows, 0)
	}
	return b
}

// SplitLeaf halves the path's leaf, which must have two rows or more.
func (f *Forest) SplitLeaf(size *int64, p *Path) {
	var upper block.Editor
	var leaf LeafEdit
	leaf.Open(f, p)
	if p.Tree.Content == HoldsItems {
		upper = run.Split(&leaf.Editor)
	} else {
		upper = f.Scratch.Tables.Split(&leaf.Editor)
	}
	upper.Block.SetEra(leaf.Block.Era())
	upper.Compact()
	leaf.Compact()
	f.CloseLeaf(size, p, &leaf)
	f.countLeaf(size, p.Tree, &upper)
	f.trackLeaf(p, upper.Bytes(), 1)
	f.replaceLeafWithTwo(p, f.branchTo(p.Tree, p.Leaf), f.branchTo(p.Tree, upper.Ref))
}

// SplitLargeLeaves splits a new tree's leaves until each is within LeafBytes, or has a single row.
func (f *Forest) SplitLargeLeaves(size *int64, t *Tree) {
	var p Path
	for at, more := (Position{}), true; more; {
		f.Seek(&p, t, at)
		if data := f.block(p.Leaf).Body(); len(data) > t.Content.LeafBytes() && t.Content.RowsIn(data) > 1 {
			f.SplitLeaf(size, &p)
		} else {
			at, more = f.Following(&p)
		}
	}
}

func (f *Forest) countLeaf(size *int64, t *Tree, leaf *block.Editor) {
	t.Rows += int64(t.Content.RowsIn(leaf.Bytes()))
	t.Bytes += int64(len(leaf.Block))
	*size += int64(len(leaf.Block))
}

// AddLeaf adds a leaf whose rows all lie between those of its neighbours.
func (f *Forest) AddLeaf(size *int64, t *Tree, leaf *block.Editor) {
	f.countLeaf(size, t, leaf)
	if t.Root == 0 {
		t.Root = leaf.Ref
		return
	}
	var p Path
	added := f.branchTo(t, leaf.Ref)
	target := added.Position
	if t.Content != HoldsItems {
		target = Latest(target.Key)
	}
	f.Seek(&p, t, target)
	f.trackLeaf(&p, leaf.Bytes(), 1)
	if found := f.branchTo(t, p.Leaf); added.before(found.Position) {
		f.replaceLeafWithTwo(&p, added, found)
	} else {
		f.replaceLeafWithTwo(&p, found, added)
	}
}

// replaceLeafWithTwo puts two leaves in the place of the path's leaf, and splits nodes upward as needed.
func (f *Forest) replaceLeafWithTwo(p *Path, left, right Branch) {
	t, split := p.Tree, true
	for level := int(t.Height) - 1; level >= 0; level-- {
		node := p.nodes[level]
		at := int(p.At[level])
		height := t.Height - uint8(level)
		old := f.branches(node)
		old[at].child, old[at].Sum = left.child, left.Sum
		if !split {
			left = Branch{child: node, Sum: sumOfBranches(t.Fold, old)}
			continue
		}
		branches := append(append(append(f.Scratch.branches[:0], old[:at+1]...), right), old[at+1:]...)
		f.Scratch.branches = branches
		split = len(branches) > maxBranches(t.Fold)
		if !split {
			left = Branch{child: f.replaceNode(node, branches), Sum: sumOfBranches(t.Fold, branches)}
			continue
		}
		f.freeNode(node)
		lower, upper := branches[:len(branches)/2], branches[len(branches)/2:]
		left = Branch{child: f.newNode(t, height, lower), Sum: sumOfBranches(t.Fold, lower)}
		right = Branch{upper[0].Position, f.newNode(t, height, upper), sumOfBranches(t.Fold, upper)}
	}
	t.Root = left.child
	if split {
		t.Height++
		t.Root = f.newNode(t, t.Height, []Branch{left, right})
	}
}

func sumOfBranches(f table.Fold, branches []Branch) table.Total {
	sum := f.Identity()
	if f.Summarised() {
		for i := range branches {
			sum = f.Combine(sum, branches[i].Sum)
		}
	}
	return sum
}

// Unlink takes the path's leaf out of its tree, with any nodes that this empties.
func (f *Forest) Unlink(p *Path) {
	t := p.Tree
	for level := int(t.Height) - 1; level >= 0; level-- {
		old, at := f.branches(p.nodes[level]), int(p.At[level])
		rest := append(append(f.Scratch.branches[:0], old[:at]...), old[at+1:]...)
		f.Scratch.branches = rest
		if len(rest) == 0 {
			f.freeNode(p.nodes[level])
			continue
		}
		f.link(p, level, f.replaceNode(p.nodes[level], rest))
		for t.Height > 0 && len(f.branches(t.Root)) == 1 {
			child := f.branches(t.Root)[0].child
			f.freeNode(t.Root)
			t.Root, t.Height = child, t.Height-1
		}
		return
	}
	t.Root, t.Height = 0, 0
}

// EachLeaf visits a tree's leaves in order.
func (f *Forest) EachLeaf(t *Tree, visit func(block.Block)) {
	if t.Root == 0 {
		return
	}
	var p Path
	f.Seek(&p, t, Position{})
	for more := true; more; more = f.Step(&p, 1) {
		visit(f.block(p.Leaf))
	}
}

// FreeSubtree frees a node of the given height, or a leaf, with all below it.
func (f *Forest) FreeSubtree(ref arena.Ref, height uint8) {
	if height == 0 {
		f.heap.Free(ref, f.block(ref).Class())
		return
	}
	branches := f.branches(ref)
	for i := range branches {
		f.FreeSubtree(branches[i].child, height-1)
	}
	f.freeNode(ref)
}

// DefragmentPath moves a leaf, and the nodes of which it is the first, if they are due. That changes no contents.
func (f *Forest) DefragmentPath(p *Path) {
	var leaf block.Editor
	leaf.Open(f.heap, p.Leaf)
	level := int(p.Tree.Height)
	leaf.Compact()
	if leaf.Ref != p.Leaf {
		f.link(p, level, leaf.Ref)
	}
	for level--; level >= 0 && p.At[level] == 0; level-- {
		if moved := f.defragmentNode(p.nodes[level]); moved != p.nodes[level] {
			f.link(p, level, moved)
		}
	}
}

// Replace is table.Writer.Replace for a tree of tables.
func (f *Forest) Replace(size *int64, t *Tree, key uint64, replacement ...table.Row) (removed table.Row, found bool) {
	if t.Root == 0 {
		return table.Row{}, false
	}
	var (
		p    Path
		leaf LeafEdit
		rest table.Table
	)
	f.Seek(&p, t, Latest(key))
	leaf.Open(f, &p)
	removed, found = f.Scratch.Tables.Replace(&leaf.Editor, key, replacement...)
	if t.Fold.Summarised() {
		rest.Open(leaf.Bytes())
		sum := t.Fold.Rows(t.Fold.Identity(), &rest, 0)
		for level := int(t.Height) - 1; level >= 0; level-- {
			f.branchAt(&p, level).Sum = sum
			sum = sumOfBranches(t.Fold, f.branches(p.nodes[level]))
		}
	}
	f.CloseLeaf(size, &p, &leaf)
	return removed, found
}
