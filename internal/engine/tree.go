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

// leafEdit is a leaf that is open for a change.
type leafEdit struct {
	editor
	bytesBefore, rowsBefore int
}

func (leaf *leafEdit) open(st *store, p *path) {
	leaf.editor.open(&st.heap, p.leaf)
	st.preserveLeaf(p.tree, leaf.block)
	leaf.bytesBefore, leaf.rowsBefore = len(leaf.block), p.tree.content.rowsIn(leaf.bytes())
	st.trackLeaf(p, leaf.bytes(), -1)
}

// closeLeaf stores a changed leaf, and removes it if it is empty.
func (st *store) closeLeaf(o *object, p *path, leaf *leafEdit) {
	t, length := p.tree, len(leaf.block)
	t.rows += int64(t.content.rowsIn(leaf.bytes()) - leaf.rowsBefore)
	st.trackLeaf(p, leaf.bytes(), 1)
	if len(leaf.bytes()) == 0 {
		leaf.free()
		st.unlink(p)
		length = 0
	} else if leaf.ref != p.leaf {
		p.leaf = leaf.ref
		st.link(p, int(t.height), leaf.ref)
	}
	t.bytes += int64(length - leaf.bytesBefore)
	st.sizes[o.ordinal] += int64(length - leaf.bytesBefore)
}

func (c content) rowsIn(data []byte) int {
	if c == holdsItems {
		return run(data).count()
	}
	return tableRows(data)
}

// branchTo describes a leaf that isn't empty.
func (st *store) branchTo(t *tree, leaf arena.Ref) branch {
	b, data := branch{child: leaf}, st.block(leaf).body()
	if t.content == holdsItems {
		b.position = position{uint64(run(data).oldest()), uint64(run(data).tie())}
		return b
	}
	var rows table
	rows.open(data)
	b.key = rows.key(0)
	if t.fold.summarised() {
		b.sum = t.fold.rows(t.fold.identity(), &rows, 0)
	}
	return b
}

// splitLeaf halves the path's leaf, which must have two rows or more.
func (st *store) splitLeaf(o *object, p *path) {
	var upper editor
	var leaf leafEdit
	leaf.open(st, p)
	if p.tree.content == holdsItems {
		upper = st.splitRun(&leaf.editor)
	} else {
		upper = st.splitTable(&leaf.editor)
	}
	upper.block.setEra(leaf.block.era())
	upper.compact()
	leaf.compact()
	st.closeLeaf(o, p, &leaf)
	st.countLeaf(o, p.tree, &upper)
	st.trackLeaf(p, upper.bytes(), 1)
	st.replaceLeafWithTwo(p, st.branchTo(p.tree, p.leaf), st.branchTo(p.tree, upper.ref))
}

func (st *store) countLeaf(o *object, t *tree, leaf *editor) {
	t.rows += int64(t.content.rowsIn(leaf.bytes()))
	t.bytes += int64(len(leaf.block))
	st.sizes[o.ordinal] += int64(len(leaf.block))
}

// addLeaf adds a leaf whose rows all lie between those of its neighbours.
func (st *store) addLeaf(o *object, t *tree, leaf *editor) {
	st.countLeaf(o, t, leaf)
	if t.root == 0 {
		t.root = leaf.ref
		return
	}
	var p path
	added := st.branchTo(t, leaf.ref)
	target := added.position
	if t.content != holdsItems {
		target = latest(target.key)
	}
	st.seek(&p, t, target)
	st.trackLeaf(&p, leaf.bytes(), 1)
	if found := st.branchTo(t, p.leaf); added.before(found.position) {
		st.replaceLeafWithTwo(&p, added, found)
	} else {
		st.replaceLeafWithTwo(&p, found, added)
	}
}

// replaceLeafWithTwo puts two leaves in the place of the path's leaf, and splits nodes upward as needed.
func (st *store) replaceLeafWithTwo(p *path, left, right branch) {
	t, split := p.tree, true
	for level := int(t.height) - 1; level >= 0; level-- {
		node, at, height := p.nodes[level], int(p.at[level]), t.height-uint8(level)
		old := st.branches(node)
		old[at].child, old[at].sum = left.child, left.sum
		if !split {
			left = branch{child: node, sum: t.fold.branches(old)}
			continue
		}
		branches := append(append(append(st.scratch.branches[:0], old[:at+1]...), right), old[at+1:]...)
		st.scratch.branches = branches
		split = len(branches) > t.fold.maxBranches()
		if !split {
			left = branch{child: st.replaceNode(node, branches), sum: t.fold.branches(branches)}
			continue
		}
		st.freeNode(node)
		lower, upper := branches[:len(branches)/2], branches[len(branches)/2:]
		left = branch{child: st.newNode(t, height, lower), sum: t.fold.branches(lower)}
		right = branch{upper[0].position, st.newNode(t, height, upper), t.fold.branches(upper)}
	}
	t.root = left.child
	if split {
		t.height++
		t.root = st.newNode(t, t.height, []branch{left, right})
	}
}

func (f fold) branches(branches []branch) total {
	sum := f.identity()
	if f.summarised() {
		for i := range branches {
			sum = f.combine(sum, branches[i].sum)
		}
	}
	return sum
}

// unlink takes the path's leaf out of its tree, with any nodes that this empties.
func (st *store) unlink(p *path) {
	t := p.tree
	for level := int(t.height) - 1; level >= 0; level-- {
		old, at := st.branches(p.nodes[level]), int(p.at[level])
		rest := append(append(st.scratch.branches[:0], old[:at]...), old[at+1:]...)
		st.scratch.branches = rest
		if len(rest) == 0 {
			st.freeNode(p.nodes[level])
			continue
		}
		st.link(p, level, st.replaceNode(p.nodes[level], rest))
		for t.height > 0 && len(st.branches(t.root)) == 1 {
			child := st.branches(t.root)[0].child
			st.freeNode(t.root)
			t.root, t.height = child, t.height-1
		}
		return
	}
	t.root, t.height = 0, 0
}

// eachLeaf visits a tree's leaves in order.
func (st *store) eachLeaf(t *tree, visit func(block)) {
	if t.root == 0 {
		return
	}
	var p path
	st.seek(&p, t, position{})
	for more := true; more; more = st.step(&p, 1) {
		visit(st.block(p.leaf))
	}
}

// freeSubtree frees a node of the given height, or a leaf, with all below it.
func (st *store) freeSubtree(ref arena.Ref, height uint8) {
	if height == 0 {
		st.free(ref, st.block(ref).class())
		return
	}
	branches := st.branches(ref)
	for i := range branches {
		st.freeSubtree(branches[i].child, height-1)
	}
	st.freeNode(ref)
}

// trimFront drops what is before horizon, in ms, from at most limit leaves at the start of a tree of buckets or items.
// It returns how many leaves it changed.
func (st *store) trimFront(o *object, t *tree, horizon int64, limit int) (changed int) {
	for ; changed < limit && t.root != 0; changed++ {
		var p path
		st.seek(&p, t, position{})
		if !st.hasExpired(o, t.content, st.block(p.leaf).body(), horizon) {
			break
		}
		var leaf leafEdit
		leaf.open(st, &p)
		st.trim(o, t.content, &leaf.editor, horizon)
		st.closeLeaf(o, &p, &leaf)
	}
	return changed
}
