package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Most gaps only lack events. A top-up adds the period's events whose IDs the shard doesn't know, and then ends those gaps, so buckets don't
// matter as they do to a repair. That is exact while the shard has every ID of the period. So from RulesV7 on, IDs don't expire while such a
// gap is open, for up to an hour. journal/top-ups.md has the reasons.

const (
	idHoldMs = 3_600_000
	// A shard looks at its gaps every idHoldReviewMs, and before it forgets IDs while it holds none. Those expire seconds apart.
	idHoldReviewMs = 5000
)

// idHold keeps the ID log from expiring.
type idHold struct {
	from     int64 // the start of the oldest gap whose IDs are kept, or unmarkedGap, or 0
	until    int64 // the stamp at which that gap loses them
	reviewAt int64
	// filledUpTo is the latest event time that a fill has given to only some objects. Those forget its ID before the hold would.
	// From RulesV8 on it also passes each gap whose hold has ended, since a lost event may be the retry of one whose ID has gone with it.
	filledUpTo int64
}

// unmarkedGap stands for a gap that a new primary has yet to mark or to rule out.
const unmarkedGap = 1

// ruleOutTopUps is for the gaps that begin up to a time.
func (st *onceState) ruleOutTopUps(upTo int64) {
	if st.rules >= codec.RulesV8 {
		st.idHold.filledUpTo = max(st.idHold.filledUpTo, upTo)
	}
}

// shortfalls yields the gaps that only lack events. It widens them to whole minutes, whose events the ledger can count.
func (st *gapState) shortfalls(visit func(api.Why, codec.Period) bool) {
	m := &st.missing
	yield := func(why api.Why, p codec.Period) bool { return visit(why, p.Widen(ledger.SpanMillis)) }
	for i := range st.losses {
		if l := &st.losses[i]; l.onlyLacksEvents() && !yield(l.cause().Why, l.Period) {
			return
		}
	}
	for _, mark := range m.silent {
		if !yield(api.WhyPendingLost, mark.Period) {
			return
		}
	}
	for _, mark := range m.marks {
		if !yield(api.WhyEventUnsaved, mark.span().Period) {
			return
		}
	}
	for _, span := range m.spans.MissingSpans {
		if m.onlyLacksEvents(span) && !yield(api.WhyEventUnsaved, span.Period) {
			return
		}
	}
	if unlisted := m.unlistedSpan(); !unlisted.Empty() && m.onlyLacksEvents(unlisted) {
		yield(api.WhyEventUnsaved, unlisted.Period)
	}
}

// onlyLacksEvents is false of a stream's loss that names no stream, since that may stand for records which were saved without a value.
func (l *loss) onlyLacksEvents() bool {
	return l.entity == 0 && (l.streamsMayEnd() || l.Gap == codec.GapStream && l.stream != "")
}

// onlyLacksEvents is false of a span that may stand for a wrong value, or for an event that counts twice.
func (m *missingEvents) onlyLacksEvents(span codec.MissingSpan) bool {
	return span.Entity != codec.AllEntities && m.mayStreamsEnd(span, 0)
}

func (m *missingEvents) unlistedSpan() codec.MissingSpan {
	return codec.MissingSpan{Entity: 1, Period: m.unlistedIn}
}

// heldFrom returns the event time from which IDs must stay, or 0 if all may expire.
func (st *onceState) heldFrom() int64 {
	h := &st.idHold
	if st.rules < codec.RulesV7 {
		return 0
	}
	if h.from == unmarkedGap && h.until != 0 {
		if st.stamp < h.until {
			return unmarkedGap
		}
		st.ruleOutTopUps(h.until - idHoldMs)
	}
	if st.stamp >= h.reviewAt || h.from == 0 && st.ids.hasOverdue(st.idClock(), st.rememberIDs) {
		after, from := st.unknownUpTo(), int64(0)
		if st.stamp >= h.until {
			after = max(after, h.from)
		}
		for _, p := range st.shortfalls {
			if p.From > after && p.To+idHoldMs > st.stamp && (from == 0 || p.From < from) {
				from = p.From
			}
		}
		for _, p := range st.shortfalls {
			if from == 0 || p.From < from {
				st.ruleOutTopUps(p.From)
			}
		}
		if from != h.from {
			h.from, h.until = from, st.stamp+idHoldMs
		}
		h.reviewAt = st.stamp + idHoldReviewMs
	}
	if h.from == 0 {
		return 0
	}
	return max(h.from-st.rememberIDs, 1) // an event of the gap may be the retry of an earlier one
}

// awaitMark keeps all IDs for an outage that is no leap, and a minute more. A new primary marks lost pending events only once it has
// asked the other copies, and any of those events may be the retry of one whose ID is about to expire. From RulesV8 on, a shard that
// has had pending events also keeps them until that mark, or the note that it is settled.
func (st *onceState) awaitMark() {
	st.idHold = idHold{from: unmarkedGap, reviewAt: st.stamp + 2*leapMs, filledUpTo: st.idHold.filledUpTo}
	if st.rules >= codec.RulesV8 && st.settledAt != 0 {
		st.idHold.until = st.stamp + idHoldMs
	}
}

// stopAwaitingMark leaves the IDs to the next review of the gaps.
func (h *idHold) stopAwaitingMark() {
	if h.from == unmarkedGap {
		h.until = 0
	}
}

// unknownUpTo returns the latest time of which some object may have an event whose ID a top-up wouldn't find.
func (st *onceState) unknownUpTo() int64 { return max(st.forgottenUpTo(), st.idHold.filledUpTo) }

// knowsIDsOf reports whether the shard has an event of a period exactly if it remembers its ID.
func (st *onceState) knowsIDsOf(p codec.Period) bool {
	hasRemovedIDs := st.repairedIDs > st.ids.Head && st.repaired.Overlaps(p)
	return st.rules >= codec.RulesV7 && p.From > st.unknownUpTo() && !hasRemovedIDs
}

// describeShortfall answers codec.InspectShortfall.
func (st *onceState) describeShortfall(p codec.Period) (s codec.Shortfall) {
	for _, lacked := range st.shortfalls {
		if lacked.Overlaps(p) {
			s.Period = s.Hull(lacked.Intersect(p))
		}
	}
	for _, mark := range st.missing.marks {
		if p.Contains(mark.time) {
			s.Events = append(s.Events, mark.event)
		}
	}
	s.KnowsIDs = st.knowsIDsOf(codec.Period{From: s.From, To: p.To})
	return s
}

// topUpDeadline returns until when a top-up can end all of the shard's gaps of one cause, or 0 if it can't.
func (st *onceState) topUpDeadline(cause api.Why) (deadline int64) {
	m := &st.missing
	needsRepair := func(span codec.MissingSpan) bool {
		return !span.Empty() && !span.Object.IsLater() && !m.onlyLacksEvents(span)
	}
	if cause == api.WhyEventUnsaved && (needsRepair(m.unlistedSpan()) || slices.ContainsFunc(m.spans.MissingSpans, needsRepair)) {
		return 0
	}
	for why, p := range st.shortfalls {
		if why != cause {
			continue
		}
		if !st.knowsIDsOf(codec.Period{From: p.From, To: api.MaxTimeMillis}) { // a top-up's period ends with the last shard's gap
			return 0
		}
		until := p.To + idHoldMs
		if p.From == st.idHold.from {
			until = min(until, st.idHold.until)
		}
		if deadline == 0 || until < deadline {
			deadline = until
		}
	}
	return deadline
}

// endTopUp ends the gaps that only lack events of a period, whose events the shard now has.
func (st *store) endTopUp(t *codec.TopUp) codec.Outcome {
	switch {
	case t.RecoveredAt != st.cutoffs.recoveredAt:
		return codec.Overtaken
	case t.To > st.settled(st.stamp):
		return codec.TooEarly
	}
	st.noteRevision()
	st.removeLosses(t.Period, (*loss).onlyLacksEvents)
	m := &st.missing
	m.trimSilent(t.Period)
	m.marks = slices.DeleteFunc(m.marks, func(mark missingEvent) bool { return t.Contains(mark.time) })
	m.spans.MissingSpans = slices.DeleteFunc(m.spans.MissingSpans, func(span codec.MissingSpan) bool { return t.Covers(span.Period) && m.onlyLacksEvents(span) })
	if m.onlyLacksEvents(m.unlistedSpan()) && trimPeriod(&m.unlistedIn, t.Period) {
		m.unlisted = nil
	}
	st.hasMissing = !m.isEmpty()
	return codec.Saved
}

func (h *idHold) appendTo(dst []byte) []byte {
	if *h == (idHold{}) {
		return dst
	}
	for _, time := range []int64{h.from, h.until, h.reviewAt, h.filledUpTo} {
		dst = codec.AppendTime(dst, time)
	}
	return dst
}

func (h *idHold) read(r *codec.Reader) { *h = idHold{r.Time(), r.Time(), r.Time(), r.Time()} }
