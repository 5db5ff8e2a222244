package engine

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// missingSpans is the second tier of missingEvents, from RulesV6 on.
type missingSpans struct{ codec.MissingSpans }

// maxMissingSpans take 2 MiB.
const maxMissingSpans = 1 << 16

func (s *missingSpans) appendTo(dst []byte) []byte { return s.AppendTo(dst) }

func (s *missingSpans) read(r *codec.Reader) { s.MissingSpans = r.MissingSpans() }

// hull covers the spans that flag some answer.
func (s *missingSpans) hull() (all codec.Period) {
	for _, span := range s.MissingSpans {
		if !span.Object.IsLater() {
			all = all.Hull(span.Period)
		}
	}
	return all
}

// addMissingSpans moves the oldest spans into the filter if there are too many. Recent windows then stay exact.
func (st *gapState) addMissingSpans(added ...codec.MissingSpan) {
	m := &st.missing
	m.spans.AddAll(added)
	st.hasMissing = !m.isEmpty()
	for _, span := range added {
		st.noteGapUntil(span.To)
	}
	if len(m.spans.MissingSpans) <= maxMissingSpans {
		return
	}
	ends := make([]int64, len(m.spans.MissingSpans))
	for i, span := range m.spans.MissingSpans {
		ends[i] = span.To
	}
	slices.Sort(ends)
	excess := len(ends) - maxMissingSpans*7/8
	newest := ends[excess-1]
	ties := excess - slices.Index(ends, newest)
	m.spans.MissingSpans = slices.DeleteFunc(m.spans.MissingSpans, func(span codec.MissingSpan) bool {
		if span.To == newest {
			ties--
		}
		if span.To > newest || span.To == newest && ties < 0 || span.Entity == codec.AllEntities {
			return false
		}
		if span.Object != codec.AllObjects && st.rules >= codec.RulesV7 {
			m.keepFromStreams(span.Period)
		}
		m.unlisted.Add(span.Entity)
		m.unlistedIn = m.unlistedIn.Hull(span.Period)
		return true
	})
}

// foldMarksIntoSpans makes room if there are too many marks. Those of the entities that have the most go first, so that a bot's
// marks displace nobody else's.
func (st *gapState) foldMarksIntoSpans() {
	m := &st.missing
	if len(m.marks) <= maxMissingEvents {
		return
	}
	counts := map[uint64]int{}
	for _, mark := range m.marks {
		counts[mark.entity]++
	}
	slices.SortStableFunc(m.marks, func(a, b missingEvent) int {
		return cmp.Or(cmp.Compare(counts[a.entity], counts[b.entity]), cmp.Compare(b.time, a.time))
	})
	var spans []codec.MissingSpan
	for _, mark := range m.marks[maxMissingEvents/2:] {
		spans = append(spans, mark.span())
	}
	st.addMissingSpans(spans...)
	m.marks = slices.Clone(m.marks[:maxMissingEvents/2])
	slices.SortFunc(m.marks, compareMissing)
}

// clearObjectSpans takes a period out of the spans of single objects. entity is as in a loss. A repair does so when it begins, since its
// own events may add such spans again, and its loss flags the period meanwhile.
func (st *gapState) clearObjectSpans(p codec.Period, entity uint64) {
	st.foldRecordMarksIn(p, entity, false)
	st.missing.spans.Remove(entity, p, func(object codec.MissingObject) bool { return object != codec.AllObjects })
	st.hasMissing = !st.missing.isEmpty()
}

// mayKeepFirstSightings reports whether a span may be of a set with first_seen. A span doesn't say which type its entity has.
func (st *gapState) mayKeepFirstSightings(marked codec.MissingObject) bool {
	return slices.ContainsFunc(st.objects, func(o *object) bool {
		return o.FirstSeen && (marked == codec.AllObjects || marked == codec.OnlyObject(o.ID) || marked == codec.ObjectOfAll(o.ref()))
	})
}
