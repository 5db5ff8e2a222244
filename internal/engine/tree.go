package engine

import (
	"math"
	"sort"

	"github.com/latelydb/lately/internal/engine/arena"
)

// A tree is a B+tree whose leaves are blocks with the same bytes as an inline section. Leaves and nodes are allocated
// to fit, so a half-empty one wastes nothing.

// position orders leaves. key is a bucket, a member's hash, or a time; tie tells apart a sequence's leaves that start
// at one time.
type position struct{ key, tie uint64 }

func (p position) before(q position) bool { return p.key < q.key || (p.key == q.key && p.tie < q.tie) }

// branch leads to a child that holds nothing before its position. That of a node's first branch is ignored.
type branch struct {
	position
	child arena.Ref
	// sum is the total below, if the fold is summarised. Expiry leaves it stale along the tree's left edge, where no
	// window uses it.
	sum total
}

// nodeHeader starts a node, and the branches follow. It holds their number, below the ref of the node's floatSum if
// it has one.
type nodeHeader uint64

func newNodeHeader(branches int, sum arena.Ref) nodeHeader {
	return nodeHeader(sum)<<8 | nodeHeader(branches)
}

func (h nodeHeader) branches() int  { return int(uint8(h)) }
func (h nodeHeader) sum() arena.Ref { return arena.Ref(h >> 8) }

func (st *store) header(node arena.Ref) *nodeHeader { return arena.At[nodeHeader](st.pool, node) }

const (
	nodeHeaderBytes = 8
	branchBytes     = 40
	maxHeight       = 8
)

// maxBranches is smaller for floats, since a window reads every leaf below the lowest nodes that it cuts through.
func (f fold) maxBranches() int {
	if f == foldFloat {
		return 31
	}
	return 101
}

func nodeClass(branches int) arena.Class {
	return arena.ClassOf(nodeHeaderBytes + branches*branchBytes)
}

func (st *store) branches(node arena.Ref) []branch {
	return arena.Slice[branch](st.pool, node+nodeHeaderBytes, st.header(node).branches())
}

func (st *store) newNode(t *tree, height uint8, branches []branch) arena.Ref {
	if t.fold == foldFloat {
		return st.allocNode(branches, st.newFloatSum(branches, height-1))
	}
	return st.allocNode(branches, 0)
}

func (st *store) allocNode(branches []branch, sum arena.Ref) arena.Ref {
	node := st.alloc(nodeClass(len(branches)))
	*st.header(node) = newNodeHeader(len(branches), sum)
	copy(st.branches(node), branches)
	return node
}

// replaceNode gives a node other branches to the same rows, and returns where it is now.
func (st *store) replaceNode(node arena.Ref, branches []branch) arena.Ref {
	header := *st.header(node)
	st.free(node, nodeClass(header.branches()))
	return st.allocNode(branches, header.sum())
}

func (st *store) freeNode(node arena.Ref) {
	header := *st.header(node)
	if header.sum() != 0 {
		st.free(header.sum(), floatSumClass)
	}
	st.free(node, nodeClass(header.branches()))
}

// defragmentNode is defragment for a node.
func (st *store) defragmentNode(node arena.Ref) arena.Ref {
	header := st.header(node)
	if header.sum() != 0 {
		*header = newNodeHeader(header.branches(), st.defragment(header.sum(), floatSumClass))
	}
	return st.defragment(node, nodeClass(header.branches()))
}

// inlineBytes is the size past which a section becomes a tree.
func (c content) inlineBytes() int {
	return [...]int{holdsBuckets: 512, holdsMembers: 1000, holdsItems: 2040}[c]
}

// leafBytes is the size past which a leaf splits. A set's leaves are read at random, so each line of one is a miss.
func (c content) leafBytes() int {
	return [...]int{holdsBuckets: 512, holdsMembers: 504, holdsItems: 2040}[c]
}

// path is the way from a tree's root to a leaf. It is good until the tree's shape changes.
type path struct {
	tree  *tree
	leaf  arena.Ref
	nodes [maxHeight]arena.Ref
	at    [maxHeight]uint8
}

// latest is the position after all of a key's ties.
func latest(key uint64) position { return position{key, math.MaxUint64} }

// seek finds the leaf for a position in a tree that isn't empty.
func (st *store) seek(p *path, t *tree, target position) {
	p.tree, p.leaf = t, t.root
	keys := allKeys
	for level := range t.height {
		branches := st.branches(p.leaf)
		i := keys.choose(t.content, branches, target)
		p.nodes[level], p.at[level], p.leaf = p.leaf, uint8(i), branches[i].child
	}
}

// keyRange holds the keys below a node.
type keyRange struct{ low, high uint64 }

var allKeys = keyRange{0, math.MaxUint64}

// guess returns the branch that most likely leads to a key. Hashes are spread evenly, and times are mostly recent.
func (r keyRange) guess(c content, branches int, key uint64) int {
	if c != holdsMembers {
		return branches - 1
	}
	const coarse = 8 // bits dropped, so that the product fits
	return int(min((key-r.low)>>coarse*uint64(branches)/((r.high-r.low)>>coarse+1), uint64(branches-1)))
}

// choose returns the branch for a position, and narrows the range to it. Starting from a guess, it touches few of a
// node's cache lines.
func (r *keyRange) choose(c content, branches []branch, target position) int {
	i := r.guess(c, len(branches), target.key)
	if c != holdsMembers && target.before(branches[i].position) {
		return max(sort.Search(i, func(j int) bool { return j > 0 && target.before(branches[j].position) })-1, 0)
	}
	for i+1 < len(branches) && !target.before(branches[i+1].position) {
		i++
	}
	for i > 0 && target.before(branches[i].position) {
		i--
	}
	if i > 0 {
		r.low = branches[i].key
	}
	if i+1 < len(branches) {
		r.high = branches[i+1].key
	}
	return i
}

// start returns the position at which the path's leaf starts, which for the first is zero.
func (st *store) start(p *path) position {
	for level := int(p.tree.height) - 1; level >= 0; level-- {
		if p.at[level] > 0 {
			return st.branchAt(p, level).position
		}
	}
	return position{}
}

// following returns the position at which the next leaf starts, if there is one.
func (st *store) following(p *path) (position, bool) {
	for level := int(p.tree.height) - 1; level >= 0; level-- {
		if branches, next := st.branches(p.nodes[level]), int(p.at[level])+1; next < len(branches) {
			return branches[next].position, true
		}
	}
	return position{}, false
}

// step moves to the next leaf if by is 1, or the one before if it is -1, and reports whether there was one.
func (st *store) step(p *path, by int) bool {
	for level := int(p.tree.height) - 1; level >= 0; level-- {
		branches, i := st.branches(p.nodes[level]), int(p.at[level])+by
		if i < 0 || i >= len(branches) {
			continue
		}
		p.at[level], p.leaf = uint8(i), branches[i].child
		for level++; level < int(p.tree.height); level++ {
			branches, i = st.branches(p.leaf), 0
			if by < 0 {
				i = len(branches) - 1
			}
			p.nodes[level], p.at[level], p.leaf = p.leaf, uint8(i), branches[i].child
		}
		return true
	}
	return false
}

func (st *store) branchAt(p *path, level int) *branch {
	return &st.branches(p.nodes[level])[p.at[level]]
}

// link points the parent at the path's node of a level, or at its leaf if level is the height.
func (st *store) link(p *path, level int, ref arena.Ref) {
	if level == 0 {
		p.tree.root = ref
	} else {
		st.branchAt(p, level-1).child = ref
	}
}
