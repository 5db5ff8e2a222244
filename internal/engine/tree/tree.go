// Package tree has the B+trees that hold the objects which have outgrown their records.
//
// A leaf is a block with the same bytes as an inline section: a table or a run. Leaves and nodes are allocated to fit, so
// a half-empty one wastes nothing.
package tree

import (
	"math"
	"sort"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
)

// Position orders leaves. key is a bucket, a member's hash, or a time; tie tells apart a sequence's leaves that start
// at one time.
type Position struct{ Key, Tie uint64 }

func (p Position) before(q Position) bool { return p.Key < q.Key || (p.Key == q.Key && p.Tie < q.Tie) }

// Branch leads to a child that holds nothing before its position. That of a node's first branch is ignored.
type Branch struct {
	Position
	child arena.Ref
	// Sum is the total below, if the fold is summarised. Expiry leaves it stale along the tree's left edge, where no
	// window uses it.
	Sum table.Total
}

// nodeHeader starts a node, and the branches follow. It holds their number, below the ref of the node's table.FloatSum if
// it has one.
type nodeHeader uint64

func newNodeHeader(branches int, sum arena.Ref) nodeHeader {
	return nodeHeader(sum)<<8 | nodeHeader(branches)
}

func (h nodeHeader) branches() int  { return int(uint8(h)) }
func (h nodeHeader) sum() arena.Ref { return arena.Ref(h >> 8) }

func (f *Forest) header(node arena.Ref) *nodeHeader { return arena.At[nodeHeader](f.pool, node) }

const (
	nodeHeaderBytes = 8
	branchBytes     = 40
	maxHeight       = 8
)

// maxBranches is smaller for floats, since a window reads every leaf below the lowest nodes that it cuts through.
func maxBranches(f table.Fold) int {
	if f == table.FoldFloat {
		return 31
	}
	return 101
}

func nodeClass(branches int) arena.Class {
	return arena.ClassOf(nodeHeaderBytes + branches*branchBytes)
}

func (f *Forest) branches(node arena.Ref) []Branch {
	return arena.Slice[Branch](f.pool, node+nodeHeaderBytes, f.header(node).branches())
}

func (f *Forest) newNode(t *Tree, height uint8, branches []Branch) arena.Ref {
	if t.Fold == table.FoldFloat {
		return f.allocNode(branches, f.newFloatSum(branches, height-1))
	}
	return f.allocNode(branches, 0)
}

func (f *Forest) allocNode(branches []Branch, sum arena.Ref) arena.Ref {
	node := f.heap.Alloc(nodeClass(len(branches)))
	*f.header(node) = newNodeHeader(len(branches), sum)
	copy(f.branches(node), branches)
	return node
}

// replaceNode gives a node other branches to the same rows, and returns where it is now.
func (f *Forest) replaceNode(node arena.Ref, branches []Branch) arena.Ref {
	header := *f.header(node)
	f.heap.Free(node, nodeClass(header.branches()))
	return f.allocNode(branches, header.sum())
}

func (f *Forest) freeNode(node arena.Ref) {
	header := *f.header(node)
	if header.sum() != 0 {
		f.heap.Free(header.sum(), table.FloatSumClass)
	}
	f.heap.Free(node, nodeClass(header.branches()))
}

// defragmentNode is defragment for a node.
func (f *Forest) defragmentNode(node arena.Ref) arena.Ref {
	header := f.header(node)
	if header.sum() != 0 {
		*header = newNodeHeader(header.branches(), f.heap.Defragment(header.sum(), table.FloatSumClass))
	}
	return f.heap.Defragment(node, nodeClass(header.branches()))
}

// LeafBytes is the size past which a leaf splits. A set's leaves are read at random, so each line of one is a miss.
func (c Content) LeafBytes() int {
	return [...]int{HoldsBuckets: 512, HoldsMembers: 504, HoldsItems: 2040}[c]
}

// Path is the way from a tree's root to a leaf. It is good until the tree's shape changes.
type Path struct {
	Tree  *Tree
	Leaf  arena.Ref
	nodes [maxHeight]arena.Ref
	At    [maxHeight]uint8
}

// Latest is the position after all of a key's ties.
func Latest(key uint64) Position { return Position{key, math.MaxUint64} }

// Seek finds the leaf for a position in a tree that isn't empty.
func (f *Forest) Seek(p *Path, t *Tree, target Position) {
	p.Tree, p.Leaf = t, t.Root
	keys := allKeys
	for level := range t.Height {
		branches := f.branches(p.Leaf)
		i := keys.choose(t.Content, branches, target)
		p.nodes[level] = p.Leaf
		p.At[level] = uint8(i)
		p.Leaf = branches[i].child
	}
}

// keyRange holds the keys below a node.
type keyRange struct{ low, high uint64 }

var allKeys = keyRange{0, math.MaxUint64}

// guess returns the branch that most likely leads to a key. Hashes are spread evenly, and times are mostly recent.
func (r keyRange) guess(c Content, branches int, key uint64) int {
	if c != HoldsMembers {
		return branches - 1
	}
	const coarse = 8 // bits dropped, so that the product fits
	return int(min((key-r.low)>>coarse*uint64(branches)/((r.high-r.low)>>coarse+1), uint64(branches-1)))
}

// choose returns the branch for a position, and narrows the range to it. Starting from a guess, it touches few of a
// node's cache lines.
func (r *keyRange) choose(c Content, branches []Branch, target Position) int {
	i := r.guess(c, len(branches), target.Key)
	if c != HoldsMembers && target.before(branches[i].Position) {
		return max(sort.Search(i, func(j int) bool { return j > 0 && target.before(branches[j].Position) })-1, 0)
	}
	for i+1 < len(branches) && !target.before(branches[i+1].Position) {
		i++
	}
	for i > 0 && target.before(branches[i].Position) {
		i--
	}
	if i > 0 {
		r.low = branches[i].Key
	}
	if i+1 < len(branches) {
		r.high = branches[i+1].Key
	}
	return i
}

// Start returns the position at which the path's leaf starts, which for the first is zero.
func (f *Forest) Start(p *Path) Position {
	for level := int(p.Tree.Height) - 1; level >= 0; level-- {
		if p.At[level] > 0 {
			return f.branchAt(p, level).Position
		}
	}
	return Position{}
}

// Following returns the position at which the next leaf starts, if there is one.
func (f *Forest) Following(p *Path) (Position, bool) {
	for level := int(p.Tree.Height) - 1; level >= 0; level-- {
		if branches, next := f.branches(p.nodes[level]), int(p.At[level])+1; next < len(branches) {
			return branches[next].Position, true
		}
	}
	return Position{}, false
}

// Step moves to the next leaf if by is 1, or the one before if it is -1, and reports whether there was one.
func (f *Forest) Step(p *Path, by int) bool {
	for level := int(p.Tree.Height) - 1; level >= 0; level-- {
		branches, i := f.branches(p.nodes[level]), int(p.At[level])+by
		if i < 0 || i >= len(branches) {
			continue
		}
		p.At[level], p.Leaf = uint8(i), branches[i].child
		for level++; level < int(p.Tree.Height); level++ {
			branches, i = f.branches(p.Leaf), 0
			if by < 0 {
				i = len(branches) - 1
			}
			p.nodes[level] = p.Leaf
			p.At[level] = uint8(i)
			p.Leaf = branches[i].child
		}
		return true
	}
	return false
}

func (f *Forest) branchAt(p *Path, level int) *Branch {
	return &f.branches(p.nodes[level])[p.At[level]]
}

// link points the parent at the path's node of a level, or at its leaf if level is the height.
func (f *Forest) link(p *Path, level int, ref arena.Ref) {
	if level == 0 {
		p.Tree.Root = ref
	} else {
		f.branchAt(p, level-1).child = ref
	}
}

// InOrder reports whether each of a tree's leaves ends before the next starts.
func (f *Forest) InOrder(t *Tree) bool {
	ordered, next := true, uint64(0)
	f.EachLeaf(t, func(leaf block.Block) {
		if t.Content == HoldsItems {
			r := run.Run(leaf.Body())
			ordered, next = ordered && uint64(r.Oldest()) >= next, uint64(r.Newest())
			return
		}
		var rows table.Table
		rows.Open(leaf.Body())
		ordered, next = ordered && rows.Key(0) >= next, rows.Key(rows.Rows-1)+1
	})
	return ordered
}
