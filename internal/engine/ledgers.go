package engine

import (
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file enters the updates that a shard saves in the ledgers of their entity types.

// forgot reports whether the shard may have saved an update at a time, and no longer has its ID.
func (st *onceState) forgot(entity int, time int64) bool {
	s := st.ledgers[entity].Find(time)
	return s != nil && s.FirstID <= st.ids.Head
}

// addToLedger adds an update to its ledger. remembered says whether its ID has just been added to the ID log.
func (st *onceState) addToLedger(u *update, writer uint32, remembered bool) {
	s := st.spanFor(u, writer)
	if s.IsOnlyClaimed() && st.rules >= codec.RulesV8 {
		s.Unverifiable = true
	}
	s.Add(u.event, u.id.Fingerprint, u.time)
	if u.time < st.changedAt {
		st.noteLateID(u)
	}
	if writer != 0 && len(st.imports) > 0 {
		st.countImported(u, writer)
	}
	if s.Count <= codec.SparseSpanEvents && writer == 0 {
		st.noteSparse(u)
	}
	if !remembered {
		s.FirstID, st.streams.unremembered = 0, max(st.streams.unremembered, u.time)
	} else if s.FirstID > st.ids.Tail {
		s.FirstID = st.ids.Tail
	}
}

// claim extends the ledger to an update's time without counting the update, because a fill gives it to only some objects.
func (st *onceState) claim(u *update, writer uint32) {
	st.spanFor(u, writer).FirstID = 0
	if !st.streaming || u.time < st.settled(st.stamp) { // otherwise the filled objects remember its ID until the streams have passed it
		st.streams.unremembered = max(st.streams.unremembered, u.time)
	} else if st.rules >= codec.RulesV7 {
		st.idHold.filledUpTo = max(st.idHold.filledUpTo, u.time)
	}
}

// spanFor is called for each update that is saved. It returns the span for its time, which it makes or extends if need be.
func (st *onceState) spanFor(u *update, writer uint32) *ledger.Span {
	l, time := &st.ledgers[u.entity], u.time
	if time > st.stamp && st.rules < codec.RulesV5 {
		st.noteStampedAhead(u)
	}
	if time < st.allCompleteFrom {
		st.imports.followUpdate(time, writer)
	}
	if st.repairing {
		l.Narrow(st.repair.period, time)
	}
	if s := l.NewestFor(time, writer, st.changedAt); s != nil && !st.repairing {
		s.Last = max(s.Last, time)
		return s
	}
	edges := ledger.Edges{SchemaChange: st.changedAt, KeepsClaims: st.rules >= codec.RulesV8}
	if st.repairing {
		edges.Repair = st.repair.period
	}
	return l.SpanFor(time, writer, st.stamp, edges)
}
