package codec

import "github.com/latelydb/lately/internal/schema"

// Unsaved is what all shards together answer to InspectUnsaved. Each shard gets marks from it before an object counts as filled.
//
// Nobody knows which entity of an added type had a part in an earlier event that was never saved. So the type's filled objects are
// incomplete, for all entities, in each period before it in which some shard lacks an event. Likewise for an object that needs a
// field which was ambiguous for an entity of another type.
type Unsaved MissingSpans

// ParseUnsaved joins the shards' answers.
func ParseUnsaved(answers [][]byte) (Unsaved, error) {
	var spans []MissingSpan
	for _, answer := range answers {
		r := NewReader(answer)
		r.Byte()
		if spans = append(spans, r.MissingSpans()...); !r.Done() {
			return nil, ErrMalformed
		}
	}
	var joined MissingSpans
	joined.AddAll(spans)
	return Unsaved(joined), nil
}

// Mark adds the marks that a shard needs for one object. lacking is its Ledger.Lacking. With onlyIt, the type's later objects inherit none.
func (u Unsaved) Mark(missing *Missing, entity *EntityLayout, object schema.ObjectID, lacking map[ObjectRef]int64, onlyIt bool) {
	for _, span := range u {
		if span.Object == ObjectOfAll(ObjectRef{entity.ID, object}) {
			missing.Spans.Add(span)
		}
		if span.Object != AllObjects || entity.AddedIn <= 1 {
			continue
		}
		for _, slot := range entity.Slots {
			span.To = min(span.To, lacking[ObjectRef{entity.ID, slot.ID}])
		}
		if onlyIt {
			span.Object = ObjectOfAll(ObjectRef{entity.ID, object})
			missing.Spans.Add(span)
			continue
		}
		span.Object = LaterObjects(entity.ID)
		missing.AddSpan(span)
	}
}
