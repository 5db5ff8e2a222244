package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A field that is dropped and added again has a new ID, and may have another type. So the blocklist no longer recognises the keys that
// were erased in it. From RulesV8 on, each object that can hold such a key notes the time of the last erasure from before the object, as
// unblockedBefore. No snapshot of an earlier time is loaded into it, and it goes without the live and streamed events of such times.
// Imports and repairs still bring those, since they ask each key's own shard.

// noteReturnedFields follows the addition of an object.
func (st *erasureState) noteReturnedFields(o *object) {
	if st.rules >= codec.RulesV8 && slices.ContainsFunc(st.blocked.references, func(r codec.Reference) bool {
		returned, hasReturned := successorOf(r, st.schema)
		return hasReturned && st.canHoldIn(o, returned)
	}) {
		st.history(o).unblockedBefore = st.erasedUpTo + 1
	}
}

// successorOf returns the fields that have taken the place of a reference's dropped ones, if each has one.
func successorOf(r codec.Reference, s *schema.Schema) (_ codec.Reference, hasReturned bool) {
	r.Fields = slices.Clone(r.Fields)
	for i, id := range r.Fields {
		if s.FieldByID(id) != nil {
			continue
		}
		dropped, entity := slices.IndexFunc(s.DroppedFields, func(d schema.DroppedField) bool { return d.ID == id }), s.EntityByID(r.Entity)
		switch hasReturned = true; {
		case dropped >= 0 && s.AnyField(s.DroppedFields[dropped].Name) != nil:
			r.Fields[i] = s.AnyField(s.DroppedFields[dropped].Name).ID
		case dropped < 0 && entity != nil && len(entity.Key) == len(r.Fields): // a schema keeps no record of a derived field
			r.Fields[i] = entity.Key[i]
		default:
			return r, false
		}
	}
	return r, hasReturned
}

// dropUnblocked takes from a live or streamed update the inputs that may have an erased key which the blocklist can't recognise.
// It passes the objects that then lack the event to lacks.
func (st *recordState) dropUnblocked(u *update, lacks func(*object)) {
	u.inputs = slices.DeleteFunc(u.inputs, func(in input) bool {
		isUnblocked := u.time < st.history(in.object).unblockedBefore
		if isUnblocked && !in.object.hidden {
			lacks(in.object)
		}
		return isUnblocked
	})
}

// markUnblocked is dropUnblocked for an update that is being saved.
func (st *gapState) markUnblocked(u *update) {
	if u.time <= st.erasedUpTo {
		st.dropUnblocked(u, func(o *object) { st.markLacking(u, o) })
	}
}
