package engine

import (
	"math"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A counter with `at` counts an event in the bucket of a time that the event carries, such as that of the payment which it refunds. It is
// stored as a counter by that bucket's number. Within each group, the buckets still go by the events' own times, so a repair, a fill or an
// erasure of a period finds just what that period's events have added, wherever it counts.
//
// An event never counts later than its own time. So a window can hold any event from its start on, even if it has an end, and every gap
// from its start on flags it.

func (o *object) hasAt() bool { return o.Grouping == schema.GroupedAt }

// groupAt returns the cell of the bucket in which an event counts, given its input's first cell. It appends to space.
func (o *object) groupAt(space, cell []byte, time int64) (group []byte, start int64) {
	r := codec.NewReader(cell)
	if at, isGiven := r.NumberCell(); isGiven {
		time = min(time, at)
	}
	start = o.floor(time)
	return codec.AppendCell(space, api.IntValue(start/o.bucket)), start
}

// appendTotalAt answers a question to a counter with `at`.
func (st *store) appendTotalAt(dst []byte, v *view, g *groupRows) []byte {
	window := codec.Period{From: v.start, To: v.until}
	v.until = math.MaxInt64
	gap, s := st.gap(v, v.start), g.beginSum(v)
	st.eachGroup(v, g, func(cell, stored []byte, from int64, pending *objectTotals) {
		r := codec.NewReader(cell)
		if bucket, _ := r.NumberCell(); !window.Contains(bucket * v.bucket) {
			return
		}
		s.From = uint64(from / v.bucket)
		if s.AddTable(stored); pending != nil {
			pending.addTo(&s, v.start, math.MaxInt64)
		}
	})
	form, total := v.total.answerOf(&s)
	return codec.AppendAnswer(dst, form, gap, v.start, total)
}
