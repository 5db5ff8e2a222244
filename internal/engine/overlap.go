package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
)

// Clients learn of a new schema at their own times. After a change that only adds, a shard therefore goes on taking the checks and
// live updates of the previous version, until its primary logs the end of that overlap. The added objects miss those updates, so
// they count as added only at that end. journal/overlapping-schemas.md has the alternatives.

// overlap has the previous version of the schema, or nil if the shard takes only the present one.
type overlap struct{ previous *parsedSchema }

// OldestSchemaVersion is SchemaVersion, or the version before that while the shard still takes its checks.
func (s *Shard) OldestSchemaVersion() uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.restore == nil && s.store.overlaps {
		return s.store.oldestVersion()
	}
	return s.schemaVersion()
}

func (st *gapState) oldestVersion() uint32 {
	if st.overlaps {
		return st.schema.Version - 1
	}
	return st.schema.Version
}

// schemaOf returns the schema by which checks and live updates of a version are read, or nil if the shard refuses them.
func (st *gapState) schemaOf(version uint32) *parsedSchema {
	if version == st.schema.Version {
		return st.parsedSchema
	}
	if version == st.oldestVersion() {
		return st.overlap.previous
	}
	return nil
}

// mayOverlap reports whether p allows an overlap, and stores all the objects of previous as that does.
func (p *parsedSchema) mayOverlap(previous *parsedSchema) bool {
	if !p.schema.Overlaps || p.schema.Version != previous.schema.Version+1 || len(p.entities) != len(previous.entities) {
		return false
	}
	for _, old := range previous.objects {
		e := &p.entities[previous.entity(old.entity).ordinal]
		if o := e.object(old.ID); e.id != old.entity || o == nil || !o.storesLike(old) {
			return false
		}
	}
	return true
}

// adoptInputs makes an update that was parsed by the previous schema refer to the present one's objects.
func (st *gapState) adoptInputs(u *update) {
	old, e := &st.overlap.previous.entities[u.entity], &st.entities[u.entity]
	for i := range u.inputs {
		u.inputs[i].object = e.object(u.inputs[i].object.ID)
	}
	if u.omitted != nil {
		mask := make([]byte, e.maskBytes)
		for o := range old.omittedBy(u.omitted) {
			slot := e.object(o.ID).number
			mask[slot/8] |= 1 << (slot % 8)
		}
		u.omitted = mask
	}
}

// missesUpdates reports whether an object was added by the change whose overlap has yet to end.
func (st *gapState) missesUpdates(o *object) bool {
	return st.overlaps && o.AddedIn == st.schema.Version
}

// extendOverlapsGap follows each change of the stamp, so that the added objects also note every event for a fill.
func (st *onceState) extendOverlapsGap() {
	for _, o := range st.objects {
		if st.missesUpdates(o) {
			st.markIncomplete(o, st.history(o), st.stamp+maxEarliness+1, codec.GapAdded)
		}
	}
}

// endOverlap leaves the added objects lacking no more than if the schema had changed just now.
func (st *store) endOverlap() {
	if !st.overlaps {
		return
	}
	lacksBefore, hasAdded := max(st.changedAt, st.stamp, st.newest+1), false
	for _, o := range st.objects {
		if h := st.history(o); st.missesUpdates(o) {
			h.completeFrom, h.fedFrom, hasAdded = min(h.completeFrom, lacksBefore), min(h.fedFrom, lacksBefore), true
		}
	}
	if st.overlap, st.overlaps = (overlap{}), false; hasAdded {
		st.changedAt = lacksBefore
		st.noteSchemaChange()
		st.reviewGaps()
		st.reviewRetryTimes()
	}
}

// applyEndOverlap takes the present version, so that a command which is logged again ends no later overlap.
func (st *store) applyEndOverlap(version uint32) codec.Outcome {
	if !st.overlaps || version != st.schema.Version {
		return codec.Duplicate
	}
	st.endOverlap()
	return codec.Saved
}

func (o *overlap) appendTo(dst []byte) []byte {
	if o.previous == nil {
		return dst
	}
	return codec.AppendBytes(dst, o.previous.text)
}

func (o *overlap) read(r *codec.Reader) {
	if o.previous = parseSchemaText(r.Bytes()); o.previous == nil {
		r.Fail()
	}
}
