package tree

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/schema"
)

// Content says what a tree's leaves are.
type Content uint8

const (
	HoldsBuckets Content = iota // a counter's tables, or the counts of a set's members by last-seen bucket
	HoldsMembers                // a set's tables
	HoldsItems                  // a sequence's runs
)

type treeState uint8

const (
	Free treeState = iota
	Live
	Dead // no record names it; the sweep frees it, a leaf at a time
)

// Tree is an object that has outgrown its record. Records name trees by number, so that a snapshot or a sweep can
// pause inside one, and so that dropping one takes no time.
type Tree struct {
	Root  arena.Ref // 0 if empty
	Rows  int64     // or items, expired ones included
	Bytes int64     // of the leaves
	// These were the last leaf and its branch when that leaf last changed. They may be stale, and serve only to prefetch.
	lastLeaf, lastBranch arena.Ref

	DiedIn     uint64 // the snapshot serial number when it died
	Number     uint32
	Entity     schema.EntityID
	Object     schema.ObjectID
	Height     uint8 // levels above the leaves
	Content    Content
	Fold       table.Fold
	State      treeState
	Referenced bool // a record names it; false only while loading
	Indexed    bool // its owner has built an index of its items; a new tree is not
}

const (
	treesPerPage = 64
	MaxTrees     = 1 << 26
)

// Forest holds and numbers a shard's trees.
type Forest struct {
	pool    *arena.Pool
	pages   [][]Tree // a page may be nil after a load
	freed   []uint32
	scanned uint32 // every free number below this is in freed

	// Scratch must be set before any change.
	Scratch   *Scratch
	heap      *block.Heap
	snapshots Preserver
	// firstPages backs pages while it can, which saves each write to a tree a TLB miss.
	firstPages [8][]Tree
}

// Preserver is told before each change to a leaf, so that a snapshot can save the leaf first.
type Preserver interface {
	PreserveLeaf(t *Tree, leaf block.Block)
}

// Scratch is the space that edits of leaves and nodes need. It serves one goroutine at a time.
type Scratch struct {
	Tables   table.Writer
	Runs     run.Writer
	branches []Branch
}

// Init prepares an empty forest, which must not be copied afterwards.
func (f *Forest) Init(heap *block.Heap, snapshots Preserver) {
	*f = Forest{pool: heap.Pool, pages: f.firstPages[:0], heap: heap, snapshots: snapshots}
}

func (f *Forest) block(ref arena.Ref) block.Block { return block.In(f.pool.Mem(ref)) }

// Len returns a number that every tree's number is below.
func (f *Forest) Len() uint32 { return uint32(len(f.pages)) * treesPerPage }

// At returns the tree with a number that is in use.
func (f *Forest) At(number uint32) *Tree {
	return &f.pages[number/treesPerPage][number%treesPerPage]
}

// InUse returns a tree that is live or dead, or nil.
func (f *Forest) InUse(number uint32) *Tree {
	if f.pages[number/treesPerPage] == nil || f.At(number).State == Free {
		return nil
	}
	return f.At(number)
}

// All yields the trees that are in use.
func (f *Forest) All(yield func(*Tree) bool) {
	for _, page := range f.pages {
		for i := range page {
			if page[i].State != Free && !yield(&page[i]) {
				return
			}
		}
	}
}

// Ensure is at for a number that may be new.
func (f *Forest) Ensure(number uint32) *Tree {
	page := int(number / treesPerPage)
	if page >= len(f.pages) {
		f.pages = append(f.pages, make([][]Tree, page+1-len(f.pages))...)
	}
	if f.pages[page] == nil {
		f.pages[page] = make([]Tree, treesPerPage)
	}
	return f.At(number)
}

// UnusedNumber returns a number for a new tree, which the caller must then fill in through At.
func (f *Forest) UnusedNumber() uint32 {
	if last := len(f.freed) - 1; last >= 0 {
		number := f.freed[last]
		f.freed = f.freed[:last]
		return number
	}
	for f.Ensure(f.scanned).State != Free {
		f.scanned++
	}
	f.scanned++
	return f.scanned - 1
}

// Release frees the number of a tree that has no leaves left.
func (f *Forest) Release(t *Tree) {
	if t.Number < f.scanned {
		f.freed = append(f.freed, t.Number)
	}
	*t = Tree{}
}
