package engine

import (
	"iter"

	"github.com/latelydb/lately/internal/wire/codec"
)

// omittedBy yields the objects that an update's sender could not give all of the event.
func (e *entity) omittedBy(mask []byte) iter.Seq[*object] {
	return func(yield func(*object) bool) {
		for slot := range min(e.slots, 8*len(mask)) {
			if mask[slot/8]&(1<<(slot%8)) != 0 && !yield(&e.objects[slot]) {
				return
			}
		}
	}
}

// markOmitted makes those objects' windows incomplete, for an update that is being saved.
func (st *gapState) markOmitted(u *update) {
	for o := range st.entities[u.entity].omittedBy(u.omitted) {
		st.markLacking(u, o)
	}
}

func (st *gapState) markLacking(u *update, o *object) {
	if u.time >= o.horizon(st.stamp) || o.FirstSeen {
		st.addMissingSpans(codec.MissingSpan{Entity: st.hasher.Sum64(u.key), Object: codec.OnlyObject(o.ID), Period: codec.Period{From: u.time, To: u.time + 1}})
	}
}

// noteOmitted is markOmitted for a pending update.
func (r *overlayRead) noteOmitted(u *update) {
	for o := range r.entity.omittedBy(u.omitted) {
		r.totals.of(o).noteOmitted(u.time)
	}
}

func (t *objectTotals) noteOmitted(time int64) { t.omittedAt = max(t.omittedAt, time) }

// omitsPendingSince reports whether a view's object lacks a pending update of a time or later.
func (v *view) omitsPendingSince(time int64) bool {
	return v.pending != nil && v.pending.of(v.object).omittedAt >= max(time, 1)
}

// Affected calls visit for each object that takes the update, or that it makes incomplete.
func (r *UpdateReader) Affected(key, body []byte, visit func(object *codec.Slot)) {
	r.Inputs(key, body, func(object *codec.Slot, _ uint64) { visit(object) })
	e := r.schema.entityOf(key)
	if e == nil {
		return
	}
	if e.mayEndWithEarlier {
		body, _ = codec.CutEarlier(body)
	}
	_, mask := codec.CutOmitted(body)
	for o := range e.omittedBy(mask) {
		visit(o.Slot)
	}
}
