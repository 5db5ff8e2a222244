package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/schema"
)

// content says what a tree's leaves are.
type content uint8

const (
	holdsBuckets content = iota // a counter's tables, or the counts of a set's members by last-seen bucket
	holdsMembers                // a set's tables
	holdsItems                  // a sequence's runs
)

type treeState uint8

const (
	treeFree treeState = iota
	treeLive
	treeDead // no record names it; the sweep frees it, a leaf at a time
)

// tree is an object that has outgrown its record. Records name trees by number, so that a snapshot or a sweep can
// pause inside one, and so that dropping one takes no time.
type tree struct {
	root       arena.Ref // 0 if empty
	rows       int64     // or items, expired ones included
	bytes      int64     // of the leaves
	diedIn     uint64    // the snapshot serial number when it died
	number     uint32
	entity     schema.EntityID
	object     schema.ObjectID
	height     uint8 // levels above the leaves
	content    content
	fold       fold
	state      treeState
	referenced bool // a record names it; false only while loading
}

const (
	treesPerPage = 32
	maxTrees     = 1 << 26
)

// treeTable numbers a shard's trees.
type treeTable struct {
	pages   [][]tree // a page may be nil after a load
	freed   []uint32
	scanned uint32 // every free number below this is in freed
}

func (f *treeTable) len() uint32 { return uint32(len(f.pages)) * treesPerPage }

func (f *treeTable) at(number uint32) *tree {
	return &f.pages[number/treesPerPage][number%treesPerPage]
}

// inUse returns a tree that is live or dead, or nil.
func (f *treeTable) inUse(number uint32) *tree {
	if f.pages[number/treesPerPage] == nil || f.at(number).state == treeFree {
		return nil
	}
	return f.at(number)
}

// all yields the trees that are in use.
func (f *treeTable) all(yield func(*tree) bool) {
	for _, page := range f.pages {
		for i := range page {
			if page[i].state != treeFree && !yield(&page[i]) {
				return
			}
		}
	}
}

// ensure is at for a number that may be new.
func (f *treeTable) ensure(number uint32) *tree {
	page := int(number / treesPerPage)
	if page >= len(f.pages) {
		f.pages = append(f.pages, make([][]tree, page+1-len(f.pages))...)
	}
	if f.pages[page] == nil {
		f.pages[page] = make([]tree, treesPerPage)
	}
	return f.at(number)
}

func (f *treeTable) unusedNumber() uint32 {
	if last := len(f.freed) - 1; last >= 0 {
		number := f.freed[last]
		f.freed = f.freed[:last]
		return number
	}
	for f.ensure(f.scanned).state != treeFree {
		f.scanned++
	}
	f.scanned++
	return f.scanned - 1
}

func (f *treeTable) release(t *tree) {
	if t.number < f.scanned {
		f.freed = append(f.freed, t.number)
	}
	*t = tree{}
}

// contents lists what the trees of an object hold, in the order in which its section names them.
func (o *object) contents() []content {
	switch o.Kind {
	case schema.Distinct:
		return []content{holdsMembers, holdsBuckets}
	case schema.Sequence:
		return []content{holdsItems}
	default:
		return []content{holdsBuckets}
	}
}

func (o *object) emptyTree(number uint32, c content) tree {
	t := tree{number: number, entity: o.entity, object: o.ID, content: c, fold: o.fold, state: treeLive}
	if c == holdsBuckets && o.Kind == schema.Distinct {
		t.fold = foldAdd
	}
	return t
}

// promote turns the inline section that record is narrowed to into a tree.
func (st *store) promote(o *object, record *editor, s section) {
	if o.content == holdsItems {
		dropItems(record, st.retained(o), 0)
	}
	var space [8]byte
	numbers := space[:0]
	for _, c := range o.contents() {
		number := st.trees.unusedNumber()
		t := st.trees.at(number)
		*t = o.emptyTree(number, c)
		t.referenced = true
		numbers = binary.LittleEndian.AppendUint32(numbers, number)
	}
	if len(record.bytes()) > 0 {
		leaf := st.newBlock(record.bytes(), 0)
		st.addLeaf(o, st.treeAt(numbers, 0), &leaf)
		if o.Kind == schema.Distinct {
			st.countMembers(o, st.treeAt(numbers, 1), leaf.bytes())
		}
	}
	record.setForm(&s, formTree, numbers)
	record.block[2] |= hasTrees
}

// demote turns the tree section that record is narrowed to back into an inline one, if it has shrunk well enough.
func (st *store) demote(o *object, record *editor, s *section) {
	t := st.treeAt(record.bytes(), 0)
	if t.height > 0 || t.root == 0 || int(t.bytes) > t.content.leafBytes()/2 || len(record.block) > largeRecordBytes/2 {
		return
	}
	leaf := st.block(t.root)
	if t.content == holdsMembers && leaf.era() != st.era {
		return // it has yet to be trimmed
	}
	for i := range o.contents() {
		st.markDead(st.treeAt(record.bytes(), i), o)
	}
	record.setForm(s, formInline, leaf.body())
}

// markDead leaves a tree to the sweep. o is nil if its object was dropped.
func (st *store) markDead(t *tree, o *object) {
	t.state, t.diedIn = treeDead, st.serial
	if o != nil {
		st.sizes[o.ordinal] -= t.bytes
	}
}
