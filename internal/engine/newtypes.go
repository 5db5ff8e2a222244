package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A new entity type misses events for as long as any shard of the cluster acknowledges those of an earlier schema, whose
// senders know nothing of the type. So under RulesV4 the type is incomplete until the shard has logged that all have it.

// SchemaInForce returns the newest version of the schema that the shard knows all shards to have.
func (s *Shard) SchemaInForce() uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.schemaInForce
}

func (st *onceState) setSchemaInForce(version uint32) codec.Outcome {
	if version <= st.schemaInForce {
		return codec.Duplicate
	}
	st.schemaInForce = version
	st.reviewNewTypes()
	return codec.Saved
}

// awaitsShards reports whether some shard may still lack an entity type.
func (st *gapState) awaitsShards(e *entity) bool {
	return st.rules >= codec.RulesV4 && e.AddedIn > st.schemaInForce
}

func (st *onceState) reviewNewTypes() {
	st.hasNewTypes = slices.ContainsFunc(st.entities, func(e entity) bool { return st.awaitsShards(&e) })
	st.reviewRetryTimes()
}

// extendNewTypesGap makes the types that await other shards lack all events so far. It follows each change of the stamp, so that
// their objects also note every event for a fill.
func (st *onceState) extendNewTypesGap() {
	for i := range st.entities {
		e := &st.entities[i]
		if !st.awaitsShards(e) {
			continue
		}
		st.changedAt = max(st.changedAt, st.stamp+maxEarliness+1)
		for j := range e.objects {
			st.markIncomplete(&e.objects[j], st.history(&e.objects[j]), st.stamp+maxEarliness+1, codec.GapAdded)
			st.history(&e.objects[j]).noteAdded(&e.objects[j], st.stamp)
		}
	}
	st.reviewRetryTimes()
}

// predatesType reports whether an update may be the retry of an event that was saved before its entity type was added, and every
// answer of that type which should count it is incomplete.
func (st *gapState) predatesType(u *update) bool {
	e := &st.entities[u.entity]
	if e.AddedIn <= 1 || u.time < st.stamp-maxLateness-st.schema.RememberIDs {
		return false
	}
	for i := range e.objects {
		if st.history(&e.objects[i]).completeFrom <= u.time {
			return false
		}
	}
	return true
}
