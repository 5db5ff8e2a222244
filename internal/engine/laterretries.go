package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A live retry may have a later time than its event's first try, so only its ID shows what it is. A new entity type has no IDs of
// the events from just before it was added. It takes such a retry for a new event, and a fill then brings the first try too.
//
// From RulesV6 on, the type's objects therefore compare IDs across their fedFrom, in both orders. The IDs of its first ordinary
// writes stay in the table laterIDs until the objects are filled, which may be long after the ID log has forgotten them.

// mayBeRetried reports whether an event that was saved live with this time could still have its ID remembered.
func (st *onceState) mayBeRetried(time int64) bool {
	return st.rules >= codec.RulesV6 && time >= st.settled(st.stamp)-st.rememberIDs
}

// retryTimes returns the times that a first try from before an object's fedFrom, and its retry from after that, can have.
// They are none if the ID log recognises such a retry.
func (st *onceState) retryTimes(o *object) codec.Period {
	h, reach := st.history(o), st.rememberIDs+maxLateness+maxEarliness
	if st.rules < codec.RulesV6 || h.gap != codec.GapAdded || !st.filling(o) || st.entity(o.entity).AddedIn <= 1 {
		return codec.Period{}
	}
	return codec.Period{From: h.fedFrom - reach, To: h.fedFrom + reach}
}

// reviewRetryTimes must follow whatever may extend an object's retryTimes, so that the writes of those times reach noteFill.
func (st *onceState) reviewRetryTimes() {
	for _, o := range st.allObjects() {
		st.noteGapUntil(st.retryTimes(o).To)
	}
}

// expireLaterIDs empties laterIDs once no object needs it. It looks whenever the stamp has moved from before into another second.
func (st *onceState) expireLaterIDs(before int64) {
	if st.stamp/1000 != before/1000 && st.laterIDs.Len() > 0 && !slices.ContainsFunc(st.objects, func(o *object) bool { return !st.retryTimes(o).Empty() }) {
		st.laterIDs.Forget()
	}
}

// holdsOtherTry reports whether an object that is being filled has an update's event on the other side of its fedFrom.
func (st *onceState) holdsOtherTry(o *object, u *update) bool {
	h, times := st.history(o), st.retryTimes(o)
	if !times.Contains(u.time) {
		return false
	}
	holds := func(table *dedup.Table, id dedup.ID) bool {
		at, found := table.Find(id)
		return found && table.At(at).Fingerprint == id.Fingerprint
	}
	later := u.id
	later.Low ^= mix(uint64(o.AddedIn)) // objects that were added together get the same writes, and share one entry
	if u.time >= h.fedFrom {
		held := holds(h.fill, u.id)
		if !held && st.laterIDs.Len() < dedup.MaxIDs {
			st.laterIDs.Add(&later)
		}
		return held
	}
	if !holds(&st.laterIDs, later) {
		return false
	}
	entity, retried := st.lossKey(u.key), codec.Period{From: h.fedFrom, To: times.To}
	if slices.ContainsFunc(st.revisions.removed, func(p removedPeriod) bool { return p.Overlaps(retried) && (p.entity == 0 || p.entity == entity) }) {
		// That repair may have removed the retry, so the object gets the first try, and the entity is marked.
		st.markPossibleRepeat(u.key, codec.Period{From: u.time, To: min(times.To, st.stamp+maxEarliness+1)})
		return false
	}
	return true
}
