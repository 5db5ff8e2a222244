package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
)

// This file changes a tree: it edits, splits, adds and removes leaves. tree.go has the nodes, and finds a leaf.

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
