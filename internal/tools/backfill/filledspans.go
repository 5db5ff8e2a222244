package backfill

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A fill may give an object events that its entity type's ledger has never counted: those from before the type was added, or from before the
// cluster's own history. The shard makes spans for them, with a count of 0. Such a span says that there are events, and not how many.

// isFilled reports whether a span is of that kind. The first release's history is followed by a span that is truly empty.
func isFilled(span codec.Span, all []codec.Span) bool {
	followsFirstRelease := all[0].Unverifiable && all[0].First == 0 && span.First == all[0].Last+1
	return span.Count == 0 && !span.Unverifiable && span.SharedSince == 0 && !followsFirstRelease
}

// noteLackedFills sets lacksFilled in a ledger's overlaps.
func noteLackedFills(overlaps map[schema.EntityID][]overlap, ledger *codec.Ledger, sorted []update) {
	for entity, list := range overlaps {
		for i := range list {
			list[i].lacksFilled = isFilled(list[i].Span, ledger.Spans[entity]) && !list[i].hasEnds(sorted)
		}
	}
}

// hasEnds reports whether the files have rows at the times of a span's first and last event. That is all that a filled span can show.
func (o *overlap) hasEnds(sorted []update) bool {
	return len(o.indexes) > 0 && sorted[slices.Min(o.indexes)].time == o.First && sorted[slices.Max(o.indexes)].time == o.Last
}

// uncountedBefore returns the time before which an entity type's ledger may lack events, since the type was added after they were saved.
// Once the type's first objects are filled, only the fill's spans show that time.
func uncountedBefore(entity *schema.Entity, ledger *codec.Ledger) (before int64) {
	if entity.AddedIn <= 1 {
		return 0
	}
	for _, o := range entity.AllObjects() {
		if o.AddedIn <= entity.AddedIn {
			before = max(before, ledger.Lacking[codec.ObjectRef{Entity: entity.ID, Object: o.ID}])
		}
	}
	for _, span := range ledger.Spans[entity.ID] {
		if span.Count == 0 {
			before = max(before, span.Last+(api.MaxLateness+api.MaxEarliness).Milliseconds()) // late events have made counted spans
		}
	}
	return before
}
