package engine

import (
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A gap is a period of which some objects may have the wrong events. Each kind is stored in the way that its number allows:
//
//	completeFrom  one object, of all entities  one for each object, in its history
//	loss          all objects                  a short list
//	lack          one object, of all entities  a short list
//	import        some objects and entities    a short list
//	missing       any objects, of one entity   tens of thousands, and then a filter
//	doubt         one object, of one entity    any number, as notes
//
// This file has the code that goes through every kind, and gaplist.go lists them for an operator.

// periodGap says why an entity's object may have the wrong events of a period. firstSeen says whether the period is one
// that leads up to a first sighting, and not a window.
func (st *store) periodGap(v *view, p codec.Period, firstSeen bool) codec.Gap {
	if h := st.history(v.object); p.From < h.completeFrom {
		if firstSeen && h.completeFrom <= v.horizon(v.now) { // no window lacks anything, so no fill is due
			return v.blame(codec.Cause{Why: api.WhyFirstSeen, Period: h.cause().Period})
		}
		return v.blame(h.cause())
	}
	if l := st.lossIn(v.key, v.object, p, firstSeen); l != nil {
		return v.blame(l.cause())
	}
	if l := st.lackIn(v.key, v.object, p); l != nil {
		return v.blame(l.cause())
	}
	if u := st.importAwaitedIn(v.key, v.object, p); u != nil {
		return v.blame(u.cause())
	}
	// An item of the same millisecond may belong before the missing one, so only later items count.
	if last := st.lastMissingIn(v.key, v.object, p); last.To > 0 && !st.answersAfter(v, codec.Period{To: last.To + 1}) {
		return v.blame(last)
	}
	if doubt := st.doubtIn(v.key, v.object, p); !doubt.Empty() && !st.answersAfter(v, doubt) && !st.isSettledByErasure(v.key, doubt) {
		if v.isTable && st.rules >= codec.RulesV8 { // no repair takes a row back
			return v.blame(codec.Cause{Why: api.WhyNotLoaded, Period: doubt})
		}
		return v.blame(codec.Cause{Why: api.WhyRepairInexact, Period: doubt})
	}
	return codec.GapNone
}

// noteGapUntil must follow any new gap. Reads don't call periodGap for a window that starts after all of them.
func (st *gapState) noteGapUntil(end int64) { st.allCompleteFrom = max(st.allCompleteFrom, end) }

// reviewGaps calls noteGapUntil for the gaps that were just loaded.
func (st *gapState) reviewGaps() {
	st.allCompleteFrom, st.isSealed = st.doubtsBefore, st.seal.For != 0
	st.reviewMissing()
	st.noteGapUntil(st.missing.spans.hull().To)
	for _, h := range st.histories {
		st.noteGapUntil(max(h.completeFrom, h.fedFrom))
	}
	for _, l := range st.losses {
		st.noteGapUntil(l.To)
	}
	for _, u := range st.imports {
		st.noteGapUntil(u.period.To)
	}
	for _, l := range st.lacks {
		st.noteGapUntil(l.To)
	}
}

// closeRepairedGaps removes the period of the repair that is ending from the gaps. completeSince does so for completeFrom.
func (st *gapState) closeRepairedGaps() {
	r := &st.repair
	st.recoverLosses(r.period, r.entity)
	st.clearMissingEvents(r.period, r.entity)
	st.expiredMarks.clear(r.period, r.entity)
	if r.entity == 0 {
		st.missing.healing.kept.Remove(codec.AllEntities, r.period, func(codec.MissingObject) bool { return true })
		st.repairLacks(r.period)
		st.repairImports(r.period)
		st.recordRepair(repairRecord{r.period, r.revision})
	}
}

// markedIn covers the marks that a repair would end, including those that only a later fill would inherit. entity is as in a loss.
func (st *gapState) markedIn(p codec.Period, entity uint64) (marked codec.Period) {
	add := func(missed codec.Period) {
		if missed.Overlaps(p) {
			marked = marked.Hull(missed.Intersect(p))
		}
	}
	for _, span := range append(st.missing.spansIn(p), st.expiredMarks.MissingSpans...) {
		if entity == 0 || span.Entity|1 == entity {
			add(span.Period)
		}
	}
	for _, l := range st.expiredLacks {
		if entity == 0 {
			add(l.Period)
		}
	}
	return marked
}

// rewindGaps follows a stamp that is set back. No event has happened from present on.
func (st *gapState) rewindGaps(stamp, present int64) {
	rewound := func(p codec.Period) codec.Period {
		return codec.Period{From: min(p.From, max(stamp-maxLateness, 0)), To: min(p.To, present)}
	}
	for i, l := range st.losses {
		st.losses[i].Period = rewound(l.Period)
	}
	for i, l := range st.lacks {
		st.lacks[i].Period = rewound(l.Period)
	}
	if st.rules >= codec.RulesV8 { // these go by the shard's clock, and the other marks by their events' own times
		for i, mark := range st.missing.silent {
			if mark.To > present {
				st.missing.silent[i].Period = rewound(mark.Period)
			}
		}
		st.settledAt = min(st.settledAt, settledAt(stamp))
	}
	st.split.until = 0 // or an expired split, whose notes some copies have swept, would be active again
}
