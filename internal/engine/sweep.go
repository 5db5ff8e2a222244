package engine

import (
	"math"

	"github.com/latelydb/lately/internal/wire/codec"
)

// sweepCursor is how far a pass has come. It goes through the ID tables, the records and the trees, in that order.
type sweepCursor struct {
	table, page int
	tablesDone  bool
	hash        keyHash
	slot        int
	recordsDone bool
	tree        uint32
	leaf        position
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
	for !c.recordsDone && st.index.directory != nil {
		budget = st.sweepSegment(budget)
		if budget <= 0 {
			return true
		}
	}
	c.recordsDone = true
	for c.tree < st.trees.len() {
		budget -= st.sweepTree()
		if budget <= 0 {
			return true
		}
	}
	*c = sweepCursor{}
	return false
}

// sweepIDs reports whether it has used up the slice.
func (st *store) sweepIDs() bool {
	c := &st.sweep
	for _, o := range st.objects {
		if h := st.history(o); h.fill != nil && !st.filling(o) {
			st.retired, h.fill = append(st.retired, h.fill), nil
		}
	}
	for len(st.retired) > 0 && st.snapshot == nil {
		table := st.retired[0]
		table.forget()
		if table.sweep(new(int)) {
			return true
		}
		st.retired = st.retired[1:]
	}
	for tables := st.idTables(); c.table < len(tables); c.table, c.page = c.table+1, 0 {
		if tables[c.table].sweep(&c.page) {
			return true
		}
	}
	return false
}

// sweepSegment goes on through the cursor's segment of the index, and returns what is left of the budget. A record
// that a change moves behind the cursor waits for the next pass.
func (st *store) sweepSegment(budget int) int {
	c := &st.sweep
	slots := st.slots(st.index.segmentOf(c.hash))
	var record editor
	for ; c.slot < len(slots); c.slot++ {
		st.prefetchAhead(slots, c.slot)
		for s := &slots[c.slot]; *s != 0; {
			if budget <= 0 {
				return budget
			}
			record.open(&st.heap, s.ref())
			budget -= recordWork + len(record.block)*byteWork/4
			if st.snapshotNeeds(record.block) {
				break
			}
			st.trimRecord(&record, true)
			if record.block.firstSection().exists() {
				record.compact()
				s.set(&record)
				break
			}
			record.free()
			st.remove(c.hash, s)
		}
	}
	next := st.index.after(c.hash)
	st.compactSegment(c.hash)
	c.hash, c.slot, c.recordsDone = next, 0, next == 0
	return budget - len(slots)*8*byteWork
}

// trimRecord drops a record's expired and dropped contents, and brings it into the present era. The sweep also turns
// shrunken trees back into sections.
func (st *store) trimRecord(record *editor, sweeping bool) {
	if key, _ := record.block.key(); !isNote(key) {
		e := st.entityOf(key)
		for s := record.block.firstSection(); s.exists(); {
			o := st.owner(e, record.block, s)
			if o != nil && st.trimSection(o, record, &s, sweeping) {
				s = record.block.sectionAt(s.end)
				continue
			}
			st.releaseSection(o, record.block, s)
			record.removeSection(s)
			s = record.block.sectionAt(s.head)
		}
	}
	if record.block.era() != st.era {
		record.block.setEra(st.era)
	}
}

// trimSection reports whether anything is left.
func (st *store) trimSection(o *object, record *editor, s *section, sweeping bool) bool {
	horizon, before := st.horizonFor(o, record.block), len(record.block)
	record.narrowTo(*s)
	switch s.form() {
	case formOverflow:
		return codec.LoadTime(record.bytes()) >= horizon
	case formTree:
		timeline := st.treeAt(record.bytes(), len(record.bytes())/4-1)
		if !st.hasDataFrom(o, timeline, horizon) {
			return false
		}
		if horizon > o.horizon(st.stamp) {
			st.trimFront(o, timeline, horizon, math.MaxInt)
		}
		if sweeping {
			st.demote(o, record, s)
		}
	default:
		if st.hasExpired(o, o.content, record.bytes(), horizon) {
			st.trim(o, o.content, record, horizon)
		}
	}
	s.end = record.end
	st.sizes[o.ordinal] += int64(len(record.block) - before)
	return s.end > s.start
}

// hasDataFrom reports whether a tree of buckets or items has any at or after horizon.
func (st *store) hasDataFrom(o *object, t *tree, horizon int64) bool {
	if t.root == 0 {
		return false
	}
	var p path
	st.seek(&p, t, latest(math.MaxUint64))
	data := st.block(p.leaf).body()
	if t.content == holdsItems {
		return run(data).newest() >= horizon
	}
	var rows table
	rows.open(data)
	return rows.key(rows.rows-1) >= uint64(horizon/o.Bucket)
}

// sweepTree takes one step in the cursor's tree, and returns its cost.
func (st *store) sweepTree() (work int) {
	c, more := &st.sweep, false
	switch t := st.trees.inUse(c.tree); {
	case t == nil:
		work = 4
	case t.state == treeDead:
		work, more = leafWork, st.freeDeadLeaf(t)
	default:
		if o := st.entity(t.entity).object(t.object); o != nil && t.root != 0 {
			work, more = st.sweepLeaf(o, t)
		}
	}
	if !more {
		c.tree, c.leaf = c.tree+1, position{}
	}
	return work
}

// freeDeadLeaf frees one leaf of a dead tree, and reports whether to go on.
func (st *store) freeDeadLeaf(t *tree) (more bool) {
	switch {
	case st.snapshot != nil && t.diedIn == st.serial:
		return false // it was alive at the cut
	case t.root == 0:
		st.trees.release(t)
		return false
	}
	var p path
	st.seek(&p, t, latest(math.MaxUint64))
	st.freeSubtree(p.leaf, 0)
	st.unlink(&p)
	return true
}

func (st *store) sweepLeaf(o *object, t *tree) (work int, more bool) {
	var p path
	c := &st.sweep
	st.seek(&p, t, c.leaf)
	leaf, at := st.block(p.leaf), c.leaf
	c.leaf, more = st.following(&p)
	if st.snapshotNeeds(leaf) {
		return leafWork, more
	}
	horizon := o.horizon(st.stamp)
	expired := st.hasExpired(o, t.content, leaf.body(), horizon)
	work = leafWork
	switch {
	case t.content == holdsMembers && (expired || leaf.era() != st.era):
		work += 2 * len(leaf) * byteWork
		st.trimMemberLeaf(o, &p)
	case expired:
		work += len(leaf) * byteWork
		st.trimFront(o, t, horizon, 1)
	}
	if t.root == 0 {
		return work, false
	}
	st.seek(&p, t, at)
	if t.content == holdsMembers {
		st.mergeMemberLeaf(o, &p)
		st.seek(&p, t, at)
	}
	st.defragmentPath(&p)
	return work, more
}

// defragmentPath moves a leaf, and the nodes of which it is the first, if they are due. That changes no contents.
func (st *store) defragmentPath(p *path) {
	var leaf editor
	leaf.open(&st.heap, p.leaf)
	level := int(p.tree.height)
	leaf.compact()
	if leaf.ref != p.leaf {
		st.link(p, level, leaf.ref)
	}
	for level--; level >= 0 && p.at[level] == 0; level-- {
		if moved := st.defragmentNode(p.nodes[level]); moved != p.nodes[level] {
			st.link(p, level, moved)
		}
	}
}
