package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An erasure blocks its key in the fields that the schema of its time gives as that type's key. A later check may give another, and a
// stream's backlog or a late event could then store the key there. So from RulesV8 on, such a schema extends the blocklist to that field.

// blockInLaterPlaces follows a change from an earlier schema.
func (st *erasureState) blockInLaterPlaces(earlier *schema.Schema) {
	if st.rules < codec.RulesV8 || !st.hasBlocked {
		return
	}
	// An entry doesn't show its reference, so those of the others are copied too. They match no value.
	entries, known := st.blocked.entries, codec.KeyPlaces(earlier)
	for _, place := range codec.KeyPlaces(st.schema) {
		own := codec.Reference{Entity: place.Entity, Fields: st.schema.EntityByID(place.Entity).Key}
		if !slices.ContainsFunc(known, place.Equal) && !place.Equal(own) && slices.ContainsFunc(st.blocked.references, own.Equal) {
			st.copyBlocked(entries, own, place)
		}
	}
}

// copyBlocked blocks in one reference what some entries block in another. If it can't, it keeps all events of their times out instead.
func (st *erasureState) copyBlocked(entries []blockedValue, from, to codec.Reference) {
	hashesAlike := slices.EqualFunc(from.Fields, to.Fields, func(a, b schema.FieldID) bool {
		return st.schema.FieldByID(a).Type.OfMember() == st.schema.FieldByID(b).Type.OfMember()
	})
	takesAll, settled := hashesAlike && len(st.blocked.entries)+len(entries) <= codec.MaxBlocked, st.settled(st.stamp)
	copied, source := codec.Blocking{Reference: to}, st.blocked.indexOf(from)
	for _, v := range entries {
		if takesAll || v.upTo >= settled {
			copied.Add(codec.AllEvents, blockedHash(source, v.hash), v.upTo) // blockedHash is its own inverse
		} else if st.canHold(to) { // only a new stream can be that old
			st.cutoffs.unblockedBefore = max(st.cutoffs.unblockedBefore, v.upTo+1)
		}
	}
	if len(copied.Hashes) == 0 {
		return
	}
	latest := slices.Max(copied.Times)
	if hashesAlike {
		if _, outcome := st.addBlocked([]codec.Blocking{copied}, latest, false); outcome == codec.Saved {
			return
		}
	}
	for _, o := range st.objects {
		if h := st.history(o); st.canHoldIn(o, to) {
			h.unblockedBefore = max(h.unblockedBefore, latest+1) // see returnedfields.go
		}
	}
}
