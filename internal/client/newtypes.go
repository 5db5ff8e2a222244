package client

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The retry of an event has an update for each entity type that was added since its first try. Such a type has never seen the ID,
// so it saves the event or finds it too late. The event is a duplicate all the same, which only the older types can tell.

// isDuplicateAtOlderType reports whether an event was saved before, for a type that is older than the given one.
func isDuplicateAtOlderType(s *schema.Schema, updates []update, entity schema.EntityID) bool {
	return slices.ContainsFunc(updates, func(u update) bool { return u.outcome == codec.Duplicate && isOlderType(s, u.entity, entity) })
}

// foreseesDuplicateAtOlderType is isDuplicateAtOlderType for the verdicts of a check that saves after.
func foreseesDuplicateAtOlderType(s *schema.Schema, plan *codec.Plan, query *codec.Query) bool {
	return slices.ContainsFunc(plan.Queries, func(q codec.Query) bool {
		return q.Verdict.Outcome() == codec.Duplicate && isOlderType(s, codec.EntityOf(q.Key()), codec.EntityOf(query.Key()))
	})
}

func isOlderType(s *schema.Schema, entity, than schema.EntityID) bool {
	a, b := s.EntityByID(entity), s.EntityByID(than)
	return a != nil && b != nil && a.AddedIn < b.AddedIn
}

// isExcusedAtNewType reports whether an outcome leaves an event a duplicate, if an older type has said so.
func isExcusedAtNewType(outcome codec.Outcome) bool {
	return outcome == codec.PredatesType || outcome == codec.IDConflict
}

// reportConflictsAtNewTypes runs as a write ends. A new type may have saved another event with the ID of a duplicate, and then lacks that.
func (w *Write) reportConflictsAtNewTypes(c *Client) {
	for i := range w.updates {
		u := &w.updates[i]
		if u.outcome != codec.IDConflict || u.isLookup || w.events == nil || c.config.OnConflict == nil {
			continue
		}
		near := w.updates[max(i-schema.MaxEntities, 0):min(i+schema.MaxEntities, len(w.updates))]
		ofEvent := slices.DeleteFunc(slices.Clone(near), func(other update) bool { return other.event != u.event })
		if isDuplicateAtOlderType(w.codec.Schema(), ofEvent, u.entity) {
			c.config.OnConflict(w.codec, &w.events[u.event], u.entity)
		}
	}
}
