package engine

import (
	"hash/maphash"
	"math"
	"sync"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
)

// A counter's groups are in the order of their times, so finding one by its value reads them all. A burst of updates to one large counter
// builds an index instead, which lasts only for that burst. So it takes none of the memory budget, and no control command or sweep has to
// maintain it. journal/work-by-time.md has the measurements.

const (
	// A counter with fewer than leastIndexedGroups is searched as fast without an index.
	leastIndexedGroups = 64
	// An index is built once searches have read the counter's groups scansPerIndex times over, which costs about as much.
	scansPerIndex = 6
	// maxGroupIndexes is enough for all the objects of one entity.
	maxGroupIndexes = 64
)

// groupIndex gives, by the hash of a group's cell, a position at or before the group's leaf. It may list groups that have gone, but it lacks none.
type groupIndex map[uint64]tree.Position

var spareGroupIndexes = sync.Pool{New: func() any { return groupIndex{} }}

// scratch is the space that a change of a shard needs.
type scratch struct {
	tree.Scratch
	// indexes is set only while a run of updates is applied.
	indexes *groupIndexes
}

// groupIndexes belong to the goroutine that applies a run of updates. It must call forget before anything else may change those trees.
type groupIndexes struct {
	// byTree counts only while the tree is Indexed, since a new tree may take the place of an old one.
	byTree map[*tree.Tree]groupIndex
	// scanned has the groups that were read in each tree without an index.
	scanned map[*tree.Tree]int64
	// groupsRead counts the work of all searches, and of building the indexes.
	groupsRead int
}

func (x *groupIndexes) forget() {
	if len(x.byTree)+len(x.scanned) == 0 {
		return
	}
	for _, index := range x.byTree {
		clear(index)
		spareGroupIndexes.Put(index)
	}
	clear(x.byTree)
	x.scanned = nil
}

// of returns nil for a tree without an index.
func (x *groupIndexes) of(t *tree.Tree) groupIndex {
	if x == nil || !t.Indexed {
		return nil
	}
	return x.byTree[t]
}

// findGroupInTree is findGroup for a tree that isn't empty.
func (st *recordState) findGroupInTree(held *heldGroup, t *tree.Tree, cell []byte) (found bool) {
	index := st.scratch.indexes.of(t)
	if index == nil {
		read, found := st.scanGroups(held, t, tree.Latest(math.MaxUint64), -1, cell)
		st.noteGroupScan(t, read)
		return found
	}
	from, isListed := index[maphash.Bytes(cellsSeed, cell)]
	if !isListed {
		return false
	}
	read, found := st.scanGroups(held, t, from, 1, cell)
	if st.scratch.indexes.groupsRead += read; !found { // the group has expired, or another has its hash
		read, found = st.scanGroups(held, t, from, -1, cell)
		st.scratch.indexes.groupsRead += read
	}
	return found
}

// scanGroups searches the leaves from a position on, toward newer ones if by is 1, and older ones if it is -1.
func (st *recordState) scanGroups(held *heldGroup, t *tree.Tree, from tree.Position, by int, cell []byte) (read int, found bool) {
	for st.trees.Seek(&held.path, t, from); ; {
		leaf := run.Run(st.Block(held.path.Leaf).Body())
		read += leaf.Count()
		if found = held.findIn(leaf, cell); found || !st.trees.Step(&held.path, by) {
			return read, found
		}
	}
}

// noteGroupScan builds a tree's index once that pays.
func (st *recordState) noteGroupScan(t *tree.Tree, read int) {
	x := st.scratch.indexes
	if x == nil || read < leastIndexedGroups {
		return
	}
	if x.scanned == nil {
		x.scanned = map[*tree.Tree]int64{}
	}
	x.groupsRead += read
	if x.scanned[t] += int64(read); x.scanned[t] < scansPerIndex*t.Rows {
		return
	}
	if delete(x.scanned, t); len(x.byTree) >= maxGroupIndexes {
		x.forget()
	}
	if x.byTree == nil {
		x.byTree = map[*tree.Tree]groupIndex{}
	}
	x.byTree[t], t.Indexed = st.indexGroups(t), true
	x.groupsRead += int(t.Rows)
}

func (st *recordState) indexGroups(t *tree.Tree) groupIndex {
	index := spareGroupIndexes.Get().(groupIndex)
	var p tree.Path
	st.trees.Seek(&p, t, tree.Position{})
	for more := true; more; more = st.trees.Step(&p, 1) {
		start := st.trees.Start(&p)
		run.Run(st.Block(p.Leaf).Body()).EachItem(func(_ int64, cells []byte) bool {
			index[maphash.Bytes(cellsSeed, firstCell(cells))] = start
			return true
		})
	}
	return index
}

// indexItem lists an item that a tree has just got, if the tree has an index.
func (st *recordState) indexItem(t *tree.Tree, cells []byte, time int64) {
	if index := st.scratch.indexes.of(t); index != nil {
		var p tree.Path
		st.trees.Seek(&p, t, tree.Latest(uint64(time)))
		index[maphash.Bytes(cellsSeed, firstCell(cells))] = st.trees.Start(&p)
	}
}
