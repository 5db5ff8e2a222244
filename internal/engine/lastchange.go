package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/bloom"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A fill must show that its files have every event that a new object has missed, and does so by the ledger. But late
// events go on entering the ledger's last spans after the object was added. The object gets those itself, and no export
// taken in the next minutes has them all. So at each schema change, the shard keeps what those spans were at that moment.

// lastChange is the shard's state at its latest schema change under RulesV3.
type lastChange struct {
	nextID uint64       // the position in the ID log
	recent []codec.Span // by entity type: the sum of the spans that late events could still enter. It is nil if outdated.
}

// lateIDs has the IDs that have entered lastChange.recent's times since the change, so that a fill needn't ask about any others.
type lateIDs struct {
	areKept bool // since the change; it needs RulesV7
	filter  bloom.Filter
}

func (st *onceState) noteSchemaChange() {
	st.lastChange, st.lateIDs = lastChange{nextID: st.ids.Tail}, lateIDs{}
	from := max(st.stamp-maxStreamLateness, 0) / ledger.SpanMillis * ledger.SpanMillis
	if st.changedAt <= from {
		return
	}
	for i := range st.ledgers {
		sum := codec.Span{First: from, Last: st.changedAt - 1}
		for s := range st.ledgers[i].All {
			if s.Last >= from && s.First < st.changedAt {
				sum.First, sum.Last = min(sum.First, s.First), max(sum.Last, s.Last)
				sum.Unverifiable = sum.Unverifiable || s.Unverifiable
				sum.Merge(s.Tally)
			}
		}
		st.lastChange.recent = append(st.lastChange.recent, sum)
	}
	// After a short keep was raised, a span can go on past changedAt, where noteLateID isn't called.
	st.lateIDs.areKept = st.rules >= codec.RulesV7 && !slices.ContainsFunc(st.lastChange.recent, func(s codec.Span) bool { return s.Last >= st.changedAt })
}

// noteLateID is called for each saved update whose time is before changedAt.
func (st *onceState) noteLateID(u *update) {
	if recent := st.lastChange.recent; st.lateIDs.areKept && recent != nil && recent[u.entity].Period().Contains(u.time) {
		st.lateIDs.filter.Add(u.event)
	}
}

// describeLastChange answers InspectLastChange.
func (st *store) describeLastChange(q *codec.Inspection) (*codec.LastChange, error) {
	answer := &codec.LastChange{Recent: map[schema.EntityID]codec.Span{}}
	for i, span := range st.lastChange.recent {
		answer.Recent[st.entities[i].id] = span
	}
	if len(q.Batch) == 0 {
		answer.HasLateIDs, answer.LateIDs = st.lateIDs.areKept && string(q.Cursor) == codec.WithLateIDs, st.lateIDs.filter
		return answer, nil
	}
	return answer, st.eachInspected(q.Batch, func(u *update) {
		at, found := st.ids.Find(u.id)
		answer.SavedSince = append(answer.SavedSince, found && at >= st.lastChange.nextID && st.tryUpdate(u) != codec.IDConflict)
	}, nil)
}

func (c *lastChange) appendTo(dst []byte) []byte {
	dst = varint.Append(dst, c.nextID, oneIf(c.recent != nil))
	for i := range c.recent {
		dst = c.recent[i].AppendTo(dst)
	}
	return dst
}

func readLastChange(r *codec.Reader, entityTypes int) lastChange {
	c := lastChange{nextID: readPosition(r)}
	for range r.Int(1) * entityTypes {
		c.recent = append(c.recent, r.Span())
	}
	return c
}

func (l *lateIDs) appendTo(dst []byte) []byte {
	if !l.areKept {
		return dst
	}
	return codec.AppendBytes(dst, l.filter)
}

func (l *lateIDs) read(r *codec.Reader) {
	if l.areKept, l.filter = true, slices.Clone(r.Bytes()); !l.filter.Valid() {
		r.Fail()
	}
}
