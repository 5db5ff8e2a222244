package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sweepCursor is how far a pass has come. It goes through the ID tables, the records and the trees, in that order.
type sweepCursor struct {
	table, page int
	tablesDone  bool
	hash        hashing.KeyHash
	slot        int
	recordsDone bool
	tree        uint32
	leaf        tree.Position
}

// A slice of a sweep does sweepWork, in units of about a nanosecond.
const (
	sweepWork  = 40_000
	recordWork = 150
	leafWork   = 400
	byteWork   = 1
)

// Sweep does about 100 µs of maintenance: it trims what has expired, frees what was dropped, and moves blocks so that the
// pool can give memory back. It changes no answer. It returns false at the end of each pass over the shard.
func (s *Shard) Sweep() (more bool) {
	if s.pool.arena.Maintain() {
		return true
	}
	s.change(func() { more = s.serving() && s.store.sweepSlice() })
	if !more {
		s.pool.arena.DrainCaches()
	}
	return more
}

func (st *store) sweepSlice() (more bool) {
	c, budget := &st.sweep, sweepWork
	if !c.tablesDone && st.sweepIDs() {
		return true
	}
	c.tablesDone = true
	for !c.recordsDone && st.index.Directory != nil {
		budget = st.sweepSegment(budget)
		if budget <= 0 {
			return true
		}
	}
	c.recordsDone = true
	for c.tree < st.trees.Len() {
		budget -= st.sweepTree()
		if budget <= 0 {
			return true
		}
	}
	*c = sweepCursor{}
	st.maySplit = st.splitting()
	return false
}

// sweepIDs frees expired IDs and shrinks their indexes. It reports whether it has used up the slice's budget.
func (st *store) sweepIDs() bool {
	c := &st.sweep
	for _, o := range st.objects {
		if h := st.history(o); h.fill != nil && !st.filling(o) {
			st.retired, h.fill = append(st.retired, h.fill), nil
		}
	}
	for len(st.retired) > 0 && st.snapshot == nil {
		table := st.retired[0]
		table.Forget()
		if table.Sweep(new(int)) {
			return true
		}
		st.retired = st.retired[1:]
	}
	for tables := st.idTables(); c.table < len(tables); c.table, c.page = c.table+1, 0 {
		if tables[c.table].Sweep(&c.page) {
			return true
		}
	}
	return false
}

// sweepSegment goes on through the cursor's segment of the index, and returns what is left of the budget. A record
// that a change moves behind the cursor waits for the next pass.
func (st *store) sweepSegment(budget int) int {
	c := &st.sweep
	slots := st.index.Slots(st.index.SegmentOf(c.hash))
	var record block.Editor
	for ; c.slot < len(slots); c.slot++ {
		st.index.PrefetchAhead(slots, c.slot)
		for s := &slots[c.slot]; *s != 0; {
			if budget <= 0 {
				return budget
			}
			record.Open(&st.Heap, s.Ref())
			budget -= recordWork + len(record.Block)*byteWork/4
			if st.snapshotNeeds(record.Block) {
				break
			}
			st.trimRecord(&record, true)
			if key, _ := record.Block.Key(); st.isStaleNote(key) {
				st.notes--
			} else if record.Block.FirstSection().Exists() {
				record.Compact()
				s.Set(&record)
				break
			}
			record.Free()
			st.index.Remove(c.hash, s)
		}
	}
	next := st.index.After(c.hash)
	st.index.CompactSegment(c.hash)
	c.hash = next
	c.slot = 0
	c.recordsDone = next == 0
	return budget - len(slots)*8*byteWork
}

// trimRecord drops a record's expired and dropped contents, and brings it into the present era. The sweep also turns
// shrunken trees back into sections.
func (st *recordState) trimRecord(record *block.Editor, sweeping bool) {
	if key, _ := record.Block.Key(); !isNote(key) {
		e := st.entityOf(key)
		for s := record.Block.FirstSection(); s.Exists(); {
			o := st.owner(e, record.Block, s)
			if o != nil && st.trimSection(o, record, &s, sweeping) || e.isDelta(s) {
				s = record.Block.SectionAt(s.End)
				continue
			}
			st.releaseSection(o, record.Block, s)
			record.RemoveSection(s)
			s = record.Block.SectionAt(s.Head)
		}
	}
	if record.Block.Era() != st.Era {
		record.Block.SetEra(st.Era)
	}
}

// trimSection drops what has expired from a section, and reports whether anything is left.
func (st *recordState) trimSection(o *object, record *block.Editor, s *block.Section, sweeping bool) bool {
	horizon, before := st.horizonFor(o, record.Block), len(record.Block)
	record.NarrowTo(*s)
	if o.LimitRaised {
		st.trimToRaisedLimit(o, record, s.Form())
	}
	switch s.Form() {
	case block.FormOverflow:
		return codec.LoadTime(record.Bytes()) >= horizon || st.overflowBearsOnFirsts(o, record.Block)
	case block.FormTree:
		timeline := st.timeline(record.Bytes())
		if !st.hasDataFrom(o, timeline, horizon) {
			return false
		}
		if horizon > st.storedFrom(o) {
			st.trimFront(o, timeline, horizon, math.MaxInt)
		}
		if sweeping {
			st.demote(o, record, s)
		}
	default:
		if st.hasExpired(o, o.content, record.Bytes(), horizon) {
			st.trim(o, o.content, record, horizon)
		}
	}
	s.End = record.End
	st.usage[o.ordinal].bytes += int64(len(record.Block) - before)
	return s.End > s.Start
}

// hasDataFrom reports whether a tree of buckets or items has any at or after horizon.
func (st *recordState) hasDataFrom(o *object, t *tree.Tree, horizon int64) bool {
	if t.Root == 0 {
		return false
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Latest(math.MaxUint64))
	data := st.Block(p.Leaf).Body()
	if t.Content == tree.HoldsItems {
		return run.Run(data).Newest() >= horizon
	}
	var rows table.Table
	rows.Open(data)
	return rows.Key(rows.Rows-1) >= uint64(horizon/o.Bucket)
}

// sweepTree takes one step in the cursor's tree, and returns its cost.
func (st *store) sweepTree() (work int) {
	c, more := &st.sweep, false
	switch t := st.trees.InUse(c.tree); {
	case t == nil:
		work = 4
	case t.State == tree.Dead:
		work, more = leafWork, st.freeDeadLeaf(t)
	default:
		if o := st.entity(t.Entity).object(t.Object); o != nil && t.Root != 0 {
			work, more = st.sweepLeaf(o, t, &c.leaf)
		}
	}
	if !more {
		c.tree, c.leaf = c.tree+1, tree.Position{}
	}
	return work
}

// freeDeadLeaf frees one leaf of a dead tree, and reports whether to go on.
func (st *store) freeDeadLeaf(t *tree.Tree) (more bool) {
	switch {
	case st.snapshot != nil && t.DiedIn == st.Serial:
		return false // it was alive at the cut
	case t.Root == 0:
		st.trees.Release(t)
		return false
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Latest(math.MaxUint64))
	st.trees.FreeSubtree(p.Leaf, 0)
	st.trees.Unlink(&p)
	return true
}

func (st *recordState) sweepLeaf(o *object, t *tree.Tree, cursor *tree.Position) (work int, more bool) {
	var p tree.Path
	st.trees.Seek(&p, t, *cursor)
	leaf, at := st.Block(p.Leaf), *cursor
	*cursor, more = st.trees.Following(&p)
	if st.snapshotNeeds(leaf) {
		return leafWork, more
	}
	horizon := st.storedFrom(o)
	expired := st.hasExpired(o, t.Content, leaf.Body(), horizon)
	work = leafWork
	switch {
	case t.Content == tree.HoldsMembers && (expired || leaf.Era() != st.Era):
		work += 2 * len(leaf) * byteWork
		st.trimMemberLeaf(o, &p)
	case expired:
		work += len(leaf) * byteWork
		st.trimFront(o, t, horizon, 1)
	}
	if t.Root == 0 {
		return work, false
	}
	st.trees.Seek(&p, t, at)
	if t.Content == tree.HoldsMembers {
		st.mergeMemberLeaf(o, &p)
		st.trees.Seek(&p, t, at)
	}
	st.trees.DefragmentPath(&p)
	return work, more
}
