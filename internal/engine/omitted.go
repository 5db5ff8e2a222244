package engine

import (
	"iter"

	"github.com/latelydb/lately/internal/wire/codec"
)

// omittedBy yields the objects that an update's sender could not give all of the event.
func (e *entity) omittedBy(u *update) iter.Seq[*object] {
	return func(yield func(*object) bool) {
		for slot := range min(e.slots, 8*len(u.omitted)) {
			if u.omitted[slot/8]&(1<<(slot%8)) != 0 && !yield(&e.objects[slot]) {
				return
			}
		}
	}
}

// markOmitted makes those objects' windows incomplete, for an update that is being saved.
func (st *gapState) markOmitted(u *update) {
	for o := range st.entities[u.entity].omittedBy(u) {
		if u.time >= o.horizon(st.stamp) || o.FirstSeen {
			st.addMissingSpans(codec.MissingSpan{Entity: st.hasher.Sum64(u.key), Object: codec.OnlyObject(o.ID), Period: codec.Period{From: u.time, To: u.time + 1}})
		}
	}
}

// noteOmitted is markOmitted for a pending update.
func (r *overlayRead) noteOmitted(u *update) {
	for o := range r.entity.omittedBy(u) {
		totals := r.totals.of(o)
		totals.omittedAt = max(totals.omittedAt, u.time)
	}
}

// omitsPendingSince reports whether a view's object lacks a pending update of a time or later.
func (v *view) omitsPendingSince(time int64) bool {
	return v.pending != nil && v.pending.of(v.object).omittedAt >= max(time, 1)
}
