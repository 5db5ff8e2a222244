package engine

import (
	"math"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A fill is proved against the events that the shard has taken, so it may lack those that were rejected before its object was added.
// A dead letter therefore leaves a span of codec.LaterObjects for each of its entities. An entity type that was added afterwards has
// no such spans, so its fill first gives it one for each period in which any shard lacks an event.

// inheritMarks flags an object that is about to count as filled for the events that were rejected earlier, from RulesV6 on.
func (st *store) inheritMarks(o *object) {
	if st.rules < codec.RulesV6 {
		return
	}
	filled, beforeType := codec.Period{To: st.history(o).completeFrom}, st.periodBeforeType(st.entity(o.entity))
	var inherited []codec.MissingSpan
	inherit := func(span codec.MissingSpan) {
		if span.Object, span.Period = codec.OnlyObject(o.ID), span.Intersect(filled); span.Entity == codec.AllEntities {
			span.Object = codec.ObjectOfAll(o.ref())
		}
		if !span.Empty() && (span.To > o.horizon(st.stamp) || o.FirstSeen) {
			inherited = append(inherited, span)
		}
	}
	for _, span := range st.missing.spans.MissingSpans {
		if span.Object == codec.LaterObjects(o.entity) {
			inherit(span)
		}
	}
	for _, span := range st.expiredMarks.MissingSpans {
		if span.Object == codec.LaterObjects(o.entity) || span.Object == codec.AllObjects {
			inherit(span)
		}
	}
	st.addMissingSpans(inherited...)
	st.inheritRecordMarks(o, filled)
	for _, l := range slices.Concat(st.lacks, st.expiredLacks) {
		switch isOfType := l.Object.Entity == o.entity; {
		case l.isOfTime():
			l.Period = l.Intersect(filled)
		case !isOfType && len(l.Entities) > 0:
			continue // see unsavedPeriods
		case st.needsLackedField(o, &l), isOfType && st.mayMiscount(&l):
			l.Object, l.Period = o.ref(), l.Intersect(filled)
		case st.mayMiscount(&l):
			l.Object, l.Period = o.ref(), l.Intersect(beforeType)
		default:
			continue
		}
		if !l.Empty() && st.lackMatters(&l) {
			st.addLack(l)
		}
	}
}

// lackedField returns the field that a lack names, as in amount, amount:type=login or ambiguous null in amount.
func (st *gapState) lackedField(l *lack) (_ schema.FieldID, found bool) {
	name, _, _ := strings.Cut(l.Value.Name, ":")
	name = name[strings.LastIndexByte(name, ' ')+1:]
	for _, field := range st.schema.Fields {
		if field.Name == name {
			return field.ID, true
		}
	}
	return 0, false
}

// needsLackedField reports whether an object depends on a field that some records lacked. Files that agree with the ledger lack it too.
func (st *gapState) needsLackedField(o *object, l *lack) bool {
	needed := slices.Concat(st.entity(o.entity).Key, o.Fields, []schema.FieldID{o.Input})
	for _, test := range o.Where {
		needed = append(needed, test.Field)
	}
	field, found := st.lackedField(l)
	return found && slices.Contains(st.schema.Sources(needed...), field)
}

// mayMiscount reports whether the stream may have dropped or doubled the records: they are ambiguous, or lack a part of the ID or a change's mark.
func (st *gapState) mayMiscount(l *lack) bool {
	_, isOfField := st.lackedField(l)
	return !isOfField || strings.HasPrefix(l.Value.Name, codec.AmbiguousPrefix)
}

// periodBeforeType returns the times for which no object of an added entity type is complete.
func (st *store) periodBeforeType(e *entity) (before codec.Period) {
	if e.AddedIn > 1 {
		before.To = math.MaxInt64
	}
	for i := range e.objects {
		before.To = min(before.To, st.history(&e.objects[i]).completeFrom)
	}
	return before
}

// unsavedPeriods answers codec.InspectUnsaved. Only this shard knows of a lack that lists its entities, and an entity of another type may be anywhere.
func (st *gapState) unsavedPeriods() (periods codec.MissingSpans) {
	add := func(p codec.Period) { periods.Add(codec.MissingSpan{Period: p}) }
	for _, span := range append(st.missing.spansIn(codec.Period{To: math.MaxInt64}), st.expiredMarks.MissingSpans...) {
		if concernsLaterObjects(span) {
			add(span.Period)
		}
	}
	for _, l := range st.losses {
		if l.Gap == codec.GapStream {
			add(l.Period)
		}
	}
	for _, l := range slices.Concat(st.lacks, st.expiredLacks) {
		for _, o := range st.objects {
			if len(l.Entities) > 0 && l.Object.Entity != o.entity && st.needsLackedField(o, &l) {
				periods.Add(codec.MissingSpan{Object: codec.ObjectOfAll(o.ref()), Period: l.Intersect(codec.Period{To: st.history(o).completeFrom})})
			}
		}
	}
	return periods
}
