package engine

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The costs of adding up a counter's groups, in the units of maxReductionCost. They are from BenchmarkGroups.
const (
	groupCost      = 28
	bucketsPerCost = 3
)

// pendingGroup is what an overlay's counted updates add to one group.
type pendingGroup struct {
	cell []byte
	objectTotals
}

// foldGroup is fold for a counter with groups. They stay in the order in which they first came.
func (t *pendingTotals) foldGroup(in input, time, sign int64) {
	cell, counted, _ := in.object.groupInput(in.cells)
	if in.object.hasAt() {
		cell, _ = in.object.groupAt(nil, cell, time)
	}
	totals, key := t.of(in.object), setMember{in.object, maphash.Bytes(cellsSeed, cell)}
	m, found := t.members.get(key.flat())
	if !found {
		m.update, totals.groups = len(totals.groups), append(totals.groups, pendingGroup{cell: cell})
		t.members.set(key.flat(), m)
	}
	t.foldInto(&totals.groups[m.update].objectTotals, counted, time, sign)
}

// groupRows is the scratch space of one answer.
type groupRows struct {
	rows      []groupRow
	isStored  []bool // of each pending group
	overflows bool   // some row's total does
	floats    table.FloatSum
	cells     []byte
	items     []byte
}

type groupRow struct {
	cell  []byte
	total int64 // a float as table.Ordered gives it
}

var groupRowsPool = sync.Pool{New: func() any { return new(groupRows) }}

// eachGroup visits the groups of a view's counter, with their stored buckets from a time on, and their pending ones. It reports whether the
// counter has no room for some pending group that has events in the window.
func (st *recordState) eachGroup(v *view, g *groupRows, visit func(cell, stored []byte, from int64, pending *objectTotals)) (keepsOut bool) {
	var pending []pendingGroup
	if v.pending != nil {
		pending = v.pending.of(v.object).groups
	}
	g.isStored = append(g.isStored[:0], make([]bool, len(pending))...)
	room, horizon := v.Limit, v.from
	if v.hasAt() { // it has room for every bucket
		room = math.MaxInt
	} else if len(pending) > 0 && v.record != nil { // a group takes room even if it has no event in the window
		horizon = max(v.horizon(v.now), st.cutFor(v.object, v.record))
	}
	st.eachRun(v, func(r run.Run) bool {
		r.EachItem(func(time int64, cells []byte) bool {
			if time < horizon {
				return true
			}
			room--
			stored, added := storedGroupOf(cells), (*objectTotals)(nil)
			if len(pending) > 0 {
				if m, found := v.pending.members.get(setMember{v.object, maphash.Bytes(cellsSeed, stored.cell)}.flat()); found {
					g.isStored[m.update], added = true, &pending[m.update].objectTotals
				}
			}
			visit(stored.cell, stored.buckets, max(v.from, st.groupFrom(v.object, &stored)), added)
			return true
		})
		return r.Oldest() >= horizon
	})
	for i := range pending {
		switch p := &pending[i]; {
		case g.isStored[i] || len(p.buckets) == 0:
		case room > 0:
			room--
			visit(p.cell, nil, v.from, &p.objectTotals)
		default:
			keepsOut = keepsOut || p.buckets[len(p.buckets)-1].start >= v.start
		}
	}
	return keepsOut
}

// beginSum readies a sum of the view's counter, and returns it.
func (g *groupRows) beginSum(v *view) (s table.WindowSum) {
	if s.Fold = v.total.fold; s.Fold == table.FoldFloat {
		g.floats = table.FloatSum{}
	}
	s.Total, s.Floats, s.Until = s.Fold.Identity(), &g.floats, table.NoEnd
	return s
}

// addRow adds a group's row, if it has events in the window.
func (g *groupRows) addRow(v *view, cell, stored []byte, from int64, pending *objectTotals) {
	s := g.beginSum(v)
	if s.From = uint64(from / v.bucket); v.until != math.MaxInt64 {
		s.Until = uint64(v.until / v.bucket)
	}
	if s.AddTable(stored); pending != nil {
		pending.addTo(&s, v.start, v.until)
	}
	if !s.Found {
		return
	}
	form, total := v.total.answerOf(&s)
	if form == codec.FormFloat {
		total = table.Ordered(total)
	}
	g.rows, g.overflows = append(g.rows, groupRow{cell, total}), g.overflows || form == codec.FormOverflow
}

// block returns the rows as items of the window's start. If they are sorted, the highest total is the newest, and ties go by the cells' bytes.
func (g *groupRows) block(v *view, isSorted bool) codec.Block {
	if isSorted {
		slices.SortFunc(g.rows, func(a, b groupRow) int {
			if order := cmp.Compare(a.total, b.total); order != 0 {
				return order
			}
			return bytes.Compare(b.cell, a.cell)
		})
	}
	g.items = g.items[:0]
	for _, row := range g.rows {
		total := api.IntValue(row.total)
		if v.total.inputKind == inputFloat {
			total = api.FloatValue(table.FloatOf(table.Ordered(row.total)))
		}
		g.cells = codec.AppendCell(append(g.cells[:0], row.cell...), total)
		g.items = codec.AppendItem(g.items, 0, g.cells)
	}
	return codec.Block{Newest: v.start, Items: g.items}
}

func (g *groupRows) release() {
	g.rows, g.overflows = emptied(g.rows), false
	groupRowsPool.Put(g)
}

// groupsCost estimates the work of a question to a counter with groups, without going through them.
func (st *recordState) groupsCost(v *view) int {
	groups, size := st.storedItems(v, false), len(v.data)
	if v.isTree {
		size = int(st.treeOf(v, 0).Bytes)
	}
	spanned := int(1 + max(min(v.until, v.now)-v.start, 0)/v.bucket)
	buckets := min(size/2, groups*spanned)
	if v.hasAt() {
		buckets = min(size/2, spanned*int(1+max(v.now-v.start, 0)/v.bucket))
	}
	if v.pending != nil {
		groups += len(v.pending.of(v.object).groups)
	}
	cost := groups*groupCost + buckets/bucketsPerCost + size/bytesPerRow
	if v.ask.Op == codec.OpReduce {
		cost += groups * v.reduction.RowCost
	}
	return cost
}

// appendGroups answers a question to a counter with groups. One that takes long counts as large, as a reduction does.
func (st *store) appendGroups(dst []byte, v *view) []byte {
	v.reductionCost += st.groupsCost(v)
	if v.isLong = v.isLong || v.reductionCost > maxReductionCost; v.isLong && !v.mayDefer {
		v.unwritten++ // so the read ends with NeedsRoom
		return dst
	}
	g := groupRowsPool.Get().(*groupRows)
	defer g.release()
	if v.hasAt() {
		return st.appendTotalAt(dst, v, g)
	}
	gap := st.gap(v, v.start)
	if st.eachGroup(v, g, func(cell, stored []byte, from int64, pending *objectTotals) { g.addRow(v, cell, stored, from, pending) }) {
		gap = cmp.Or(gap, codec.GapMaxMembers)
	}
	switch {
	case g.overflows && v.ask.Op == codec.OpReduce:
		return codec.AppendAnswer(dst, codec.FormUnknown, gap, v.start, 0)
	case g.overflows:
		return codec.AppendAnswer(dst, codec.FormOverflow, gap, v.start, 0)
	case v.ask.Op == codec.OpReduce:
		return v.appendGroupReduction(dst, g, gap)
	}
	dst = codec.BeginItems(dst, gap, v.start)
	start := len(dst)
	if rows := g.block(v, true); start+rows.Size() > v.maxLength {
		v.unwritten += rows.Size()
	} else if len(g.rows) > 0 {
		dst = rows.AppendTo(dst)
	}
	codec.EndItems(dst, start, len(g.rows))
	return dst
}

func (v *view) appendGroupReduction(dst []byte, g *groupRows, gap codec.Gap) []byte {
	result := &v.reduction.Result
	dependsOnOrder := result.Columns != nil || result.Type.Kind == expr.Float || v.reduction.MayStopEarly()
	r := deferredReduction{
		Reduction: v.reduction, arguments: v.ask.Reduction, groups: g.block(v, dependsOnOrder), offset: len(dst), gap: gap, from: v.start, now: v.now,
		historyFrom: v.historyFrom(),
	}
	if v.isLong {
		r.groups.Items = slices.Clone(r.groups.Items)
		v.deferred = append(v.deferred, r)
		return dst
	}
	if dst = r.appendOfGroups(dst); len(dst) > v.maxLength {
		v.unwritten++
	}
	return dst
}

func (r *deferredReduction) appendOfGroups(dst []byte) []byte {
	reducer := r.Begin(r.arguments, r.now, r.gap)
	defer reducer.Release()
	reducer.Add(&r.groups)
	return reducer.AppendAnswer(dst, r.from < r.historyFrom, r.from)
}
