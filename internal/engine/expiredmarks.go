package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// expiredMarks remembers the marks that no window reaches any more, from RulesV6 on. They flag nothing. But a raised keep
// or a new object reaches further back, and its fill can't show that those events are missing, so it inherits them (fillmarks.go).
type expiredMarks struct{ missingSpans }

// maxExpiredMarks take 128 KiB. Past it, the spans keep only their periods, and stand for all entities.
const maxExpiredMarks = 1 << 12

// rememberExpired ignores the spans of single objects, since their events have a span for later objects too, or are marked again by a fill.
func (st *gapState) rememberExpired(spans []codec.MissingSpan) {
	spans = slices.DeleteFunc(spans, func(span codec.MissingSpan) bool { return span.Empty() || !concernsLaterObjects(span) })
	if len(spans) == 0 || st.rules < codec.RulesV6 {
		return
	}
	kept := &st.expiredMarks.MissingSpans
	if kept.AddAll(spans); len(*kept) <= maxExpiredMarks {
		return
	}
	spans, *kept = *kept, nil
	for i := range spans {
		spans[i].Entity = codec.AllEntities
	}
	kept.AddAll(spans)
}

func concernsLaterObjects(span codec.MissingSpan) bool {
	return span.Object == codec.AllObjects || span.Object.IsLater()
}

// clear forgets a period that has been repaired or erased. entity is as in a loss.
func (e *expiredMarks) clear(p codec.Period, entity uint64) {
	e.Remove(entity, p, func(codec.MissingObject) bool { return true })
}

// spansIn returns what the marks of every tier say of a period.
func (m *missingEvents) spansIn(p codec.Period) (spans []codec.MissingSpan) {
	add := func(span codec.MissingSpan) {
		if span.Period = span.Intersect(p); !span.Empty() {
			spans = append(spans, span)
		}
	}
	add(codec.MissingSpan{Period: m.unlistedIn})
	for _, mark := range m.silent {
		add(codec.MissingSpan{Period: mark.Period})
	}
	for _, mark := range m.marks {
		add(mark.span())
	}
	for _, mark := range m.records {
		for _, span := range mark.appendSpans(nil) {
			add(span)
		}
	}
	for _, span := range m.spans.MissingSpans {
		add(span)
	}
	return spans
}

// rememberExpiredLack keeps one note for each value and entity type, which a repair or an explanation ends like any other.
func (st *gapState) rememberExpiredLack(expired lack) {
	if st.rules < codec.RulesV6 {
		return
	}
	for i := range st.expiredLacks {
		l := &st.expiredLacks[i]
		isAlike := l.equal(&expired.streamSource) && l.Value == expired.Value && l.Object.Entity == expired.Object.Entity
		if isAlike && (len(l.Entities) == 0) == (len(expired.Entities) == 0) {
			l.Period, l.Entities = l.Hull(expired.Period), l.Entities.Union(expired.Entities)
			return
		}
	}
	st.expiredLacks = append(st.expiredLacks, expired)
	st.boundExpiredLacks()
}

// boundExpiredLacks turns the oldest notes into marks of all entities.
func (st *gapState) boundExpiredLacks() {
	const maxExpiredLacks = 256
	for ; len(st.expiredLacks) > maxExpiredLacks; st.expiredLacks = st.expiredLacks[1:] {
		st.rememberExpired([]codec.MissingSpan{{Period: st.expiredLacks[0].Period}})
	}
}
