package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// When a sequence's limit is raised, the items that the old limit has cut off are gone, and copies hold different surpluses of them (see
// addToRun). So the old limit goes on bounding the items from before the raise, and only later ones fill the new room. Every copy then counts the same
// items, and an answer that needs more of the earlier ones is flagged, as at any limit. An entity that was within the old limit is not affected.

// raisedLimit says that at most limit of a sequence's items from before a time count.
type raisedLimit struct {
	object schema.ObjectID
	limit  int
	before int64
}

type raisedLimits struct {
	raises []raisedLimit
	// rewoundNewest is the latest time of an event from before a rewind, which sets the shard's newest time back and keeps the items.
	rewoundNewest int64
}

func (all *raisedLimits) appendTo(dst []byte) []byte {
	if len(all.raises) > 0 || all.rewoundNewest > 0 {
		dst = varint.Append(dst, uint64(all.rewoundNewest))
	}
	for _, r := range all.raises {
		dst = varint.Append(dst, uint64(r.object), uint64(r.limit), uint64(r.before))
	}
	return dst
}

func (all *raisedLimits) read(r *codec.Reader) {
	all.rewoundNewest = readTime(r)
	for r.More() && !r.Failed() {
		all.raises = append(all.raises, raisedLimit{schema.ObjectID(r.Int(math.MaxUint16)), r.Int(schema.MaxSequenceLimit), readTime(r)})
	}
}

// noteRaisedLimits precedes a change to the next schema. It forgets the raises whose items have expired or are dropped.
func (st *recordState) noteRaisedLimits(next *parsedSchema) {
	var kept []raisedLimit
	for _, o := range next.objects {
		old := st.entity(o.entity).object(o.ID)
		if old == nil {
			continue
		}
		for _, r := range st.raisedLimits.raises {
			if r.object == o.ID && r.before > old.horizon(st.stamp) {
				kept = append(kept, r)
			}
		}
		if o.Limit > old.Limit && !o.isGrouped() && st.rules >= codec.RulesV5 {
			kept = append(kept, raisedLimit{o.ID, old.Limit, max(st.newest, st.raisedLimits.rewoundNewest) + 1})
		}
	}
	st.raisedLimits.raises = kept
}

// limitOf returns how many of the newest items of a view's sequence count, with its pending ones.
func (st *recordState) limitOf(v *view) int {
	limit := v.Limit
	if !v.LimitRaised {
		return limit
	}
	for _, r := range st.raisedLimits.raises {
		if r.object == v.ID {
			limit = min(limit, r.limit+st.itemsFrom(*v, r.before))
		}
	}
	return limit
}

// itemsFrom counts the stored and pending items at or after a time. It is given a copy of the view, whose count of leaves it would raise.
func (st *recordState) itemsFrom(v view, time int64) (items int) {
	st.eachRun(&v, func(r run.Run) bool {
		earlier := r.CountBefore(time)
		items += r.Count() - earlier
		return earlier == 0
	})
	v.start = time
	return items + len(v.pendingItems())
}

// limitIn is limitOf for a record's section.
func (st *recordState) limitIn(o *object, data []byte, form block.Form) int {
	if !o.LimitRaised {
		return o.Limit
	}
	return st.limitOf(&view{object: o, data: data, isTree: form == block.FormTree})
}

// trimToRaisedLimit drops the items that no longer count from the section that record is narrowed to. An erasure searches only a primary, so
// no other copy may keep more items for long.
func (st *recordState) trimToRaisedLimit(o *object, record *block.Editor, form block.Form) {
	switch limit := st.limitIn(o, record.Bytes(), form); {
	case limit == o.Limit:
	case form == block.FormTree:
		st.dropOldestItems(o, st.treeAt(record.Bytes(), 0), limit+1)
	default:
		run.DropItems(record, limit+1, 0)
	}
}
