package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// canFollow reports whether the stored bytes keep their meaning under the next schema.
func (st *store) canFollow(next *parsedSchema) bool {
	overruled := st.isOverruledBy(next)
	if st.Era == math.MaxUint16 || next.schema.LastObject < st.schema.LastObject && !overruled {
		return false
	}
	return !slices.ContainsFunc(next.objects, func(o *object) bool {
		if overruled && st.reusesID(o) {
			return false
		}
		old := st.entity(o.entity).object(o.ID)
		if old == nil {
			return o.ID != codec.SeenObject && o.ID <= st.schema.LastObject
		}
		return !o.storesLike(old) ||
			old.Limit > o.Limit || old.Limit < o.Limit && !o.isGrouped() && (st.rules < codec.RulesV5 || !o.LimitRaised)
	})
}

func (st *store) setSchema(text []byte) codec.Outcome {
	next := st.shared.parseSchema(text)
	var overlapped *parsedSchema
	switch {
	case next == nil, st.rules < codec.RulesV5 && next.schema.UsesDisk(), st.rules < codec.RulesV7 && (next.schema.HasTables() || next.schema.HasGroupings() || next.hasLists):
		return codec.Invalid
	case st.parsedSchema == nil:
	case next.schema.Version <= st.schema.Version:
		return codec.Duplicate
	case !st.canFollow(next):
		return codec.Invalid
	default:
		st.endOverlap()
		if st.rules >= codec.RulesV7 && next.mayOverlap(st.parsedSchema) && !st.changesLineage(next) {
			overlapped = st.parsedSchema
		}
		st.beginEra()
		st.noteFieldsChange(next)
		st.noteRaisedLimits(next)
		if st.changesLineage(next) {
			st.forgetLostVersions(next)
			st.setLostErasuresAside(next)
		}
		st.keepDroppedTypesGaps(next)
	}
	st.moveToDisk(next)
	next = st.moveToMemory(next)
	histories, usage := make([]history, len(next.objects)), make([]objectUsage, len(next.objects))
	overruled := st.isOverruledBy(next)
	var added []*object
	unsent := st.unsentBefore() // inherit empties the present histories
	for i, o := range next.objects {
		e := st.predecessor(next.entity(o.entity))
		old := e.object(o.ID)
		if old != nil && old.AddedIn != o.AddedIn && st.rules >= codec.RulesV2 {
			old = nil // it was dropped and added again, in versions that the shard has skipped
		}
		histories[i] = st.inherit(o, e, old, unsent[o.entity])
		if overruled && st.reusesID(o) {
			histories[i].cuts = []cut{{st.Era, cutAll}}
		}
		if old != nil {
			usage[i] = st.usage[old.ordinal]
		} else {
			added = append(added, o)
		}
	}
	ledgers := make([]ledger.Ledger, len(next.entities))
	for i := range next.entities {
		if e := st.predecessor(&next.entities[i]); e != nil {
			ledgers[i] = st.ledgers[e.ordinal]
			continue
		}
		if st.missedPastOf(next.entities[i].AddedIn) {
			ledgers[i] = ledger.Unverified(st.stamp+maxEarliness, st.stamp)
		}
		ledgers[i].StartID = st.ids.Tail
	}
	for i, l := range st.ledgers {
		if kept := next.entity(st.entities[i].id); kept == nil || st.predecessor(kept) == nil {
			st.droppedUpTo = max(st.droppedUpTo, l.Last())
		}
	}
	for _, dropped := range st.histories {
		if dropped.fill != nil {
			st.retired = append(st.retired, dropped.fill)
		}
	}
	earlier, isChange := st.parsedSchema, st.parsedSchema != nil
	st.parsedSchema, st.overlap.previous, st.overlaps = next, overlapped, overlapped != nil
	st.histories = histories
	st.usage = usage
	st.ledgers = ledgers
	st.moveNear()
	for _, o := range added {
		st.noteReturnedFields(o)
	}
	if isChange {
		st.blockInLaterPlaces(earlier.schema)
	}
	if overruled {
		st.trimAllRecords()
	}
	if !isChange {
		st.schemaInForce = next.schema.Version
	}
	st.reviewNewTypes()
	if isChange && st.rules >= codec.RulesV3 {
		st.noteSchemaChange()
		st.extendOverlapsGap()
		st.noteRevision() // restoring an earlier backup would undo the change
	}
	return codec.Saved
}

// predecessor returns the present version of an entity type of the next schema, or nil if it is new to the shard.
func (st *store) predecessor(next *entity) *entity {
	e := st.entity(next.id)
	if e != nil && e.AddedIn != next.AddedIn && st.rules >= codec.RulesV2 {
		return nil
	}
	return e
}

// unsentBefore returns, by entity type, the time before which saved events may not have been sent to the shard. For a
// minute after a type is added, that is later than the shard's clock and its newest event.
func (st *store) unsentBefore() map[schema.EntityID]int64 {
	if st.rules < codec.RulesV4 {
		return nil
	}
	before := map[schema.EntityID]int64{}
	for _, o := range st.allObjects() {
		h := st.history(o)
		before[o.entity] = max(before[o.entity], h.completeFrom, h.fedFrom)
	}
	return before
}

// inherit returns the history of an object of the next schema. e and old are nil if its entity type, or it, is new to
// the shard. unsent is what unsentBefore says of the type.
func (st *store) inherit(o *object, e *entity, old *object, unsent int64) (h history) {
	if old == nil {
		if o.ID == codec.SeenObject && st.parsedSchema != nil {
			h.cuts = []cut{{st.Era, cutAll}} // its ID is the one that is used again
		}
		// An event that was saved already may be stamped ahead. For a new type of entity, it went to other shards.
		newest := st.newest
		if e == nil {
			newest = st.stamp + maxEarliness
		}
		if o.AddedIn > 1 || st.missedPastOf(o.AddedIn) {
			st.markIncomplete(o, &h, max(st.stamp, newest+1, unsent), codec.GapAdded)
			h.noteAdded(o, st.stamp)
			st.changedAt = max(st.changedAt, h.completeFrom)
		}
		return h
	}
	earlier := st.history(old)
	if o.Keep > old.Keep {
		st.markIncomplete(o, earlier, st.cutAt(old), codec.GapKeepRaised)
		st.changedAt = max(st.changedAt, earlier.completeFrom)
	}
	h, *earlier = *earlier, history{}
	return h
}

func (st *store) markFilled(c *codec.Control) codec.Outcome {
	// Under another version, the import may have been for a shorter keep.
	if c.Version != st.schema.Version || st.overlaps {
		return codec.WrongSchema
	}
	if slices.ContainsFunc(c.Objects, func(ref codec.ObjectRef) bool { return st.entity(ref.Entity).object(ref.Object) == nil }) {
		return codec.Invalid
	}
	for _, ref := range c.Objects {
		o := st.entity(ref.Entity).object(ref.Object)
		st.inheritMarks(o)
		st.completeSince(o, c.Since)
		for i := range o.parts {
			st.completeSince(&o.parts[i], c.Since)
		}
	}
	return codec.Saved
}
