package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// division removes an entity's events up to a time, and keeps its later ones. It serves an erasure that is repeated
// after a restore or a recovery.
//
// Copies sweep expired contents at different moments, so only what has not expired decides the outcome.
type division struct {
	*erasureState
	key  []byte
	upTo int64
	spanningBuckets
}

// spanningBuckets says what becomes of the buckets that span a division's time. By default they go, and are in doubt.
type spanningBuckets struct {
	keepsSpanning bool // they are taken to hold only later events
	doubtsKept    bool // that isn't certain, so they are in doubt all the same
}

// eraseAsOf erases an entity up to a cutoff that its shard's events may have passed. reach is as in codec.ErasureState.
func (st *erasureState) eraseAsOf(e *entity, key []byte, cutoff, reach int64, spanning spanningBuckets) {
	st.dropFlags(e, key, cutoff)
	d := division{erasureState: st, key: key, upTo: max(cutoff, min(reach, st.stamp+maxEarliness)), spanningBuckets: spanning}
	if st.newest <= d.upTo {
		st.dropSplitTotals(e, key)
		st.dropContents(key)
	} else if !d.divide(e) {
		st.dropContents(key)
	}
	if d.upTo > cutoff {
		// Nothing tells the erased events within the reach from later ones, so all stay out, and the answers say so.
		st.writeNote(st.erasureNote(key), erasureRepeated, d.upTo)
		for i := range e.objects {
			st.doubtForErasure(key, &e.objects[i], codec.Period{From: cutoff + 1, To: d.upTo + 1})
		}
	}
	st.noteErasedAsOf(key, cutoff, d.upTo)
}

// divide reports whether the entity has anything left.
func (d division) divide(e *entity) (remains bool) {
	d.adopt(d.key)
	record := d.findRecord(d.key)
	if record == nil {
		return false
	}
	for i := range e.objects {
		o := &e.objects[i]
		if s := record.Overflow(o.ID); s.Exists() && codec.LoadTime(record[s.Start:]) >= max(d.upTo+1, o.horizon(d.stamp)) {
			remains = true // the set has refused a later member, and the record holds the mark of that
		}
	}
	for _, part := range d.partsOf(record) {
		part.Key = d.key // the listed key lies in the record, which moves
		switch o := e.object(part.Object); {
		case o.isGrouped():
			remains = part.Row != codec.OverflowRow && d.divideGroups(o) || remains
		case o.content == tree.HoldsBuckets:
			remains = d.divideBucket(o, part.Row) || remains
		case o.content == tree.HoldsMembers:
			remains = d.divideMember(o, &part) || remains
		default:
			v := d.viewOf(d.key, o)
			items := slices.DeleteFunc(d.keptItems(&v), func(it run.Item) bool { return it.Time <= d.upTo })
			d.replaceItems(d.key, o, items)
			remains = remains || len(items) > 0
		}
	}
	return remains
}

// partsOf lists all that a record stores, expired or not.
func (st *erasureState) partsOf(record block.Block) []codec.Part {
	l := &lister{gapState: st.gapState, period: codec.Period{To: math.MaxInt64}}
	for !l.listRecord(record) {
		l.work = 0
	}
	return l.parts
}

func (d division) divideBucket(o *object, bucket uint64) (remains bool) {
	if _, found := d.bucketTotal(d.key, o, bucket); found && d.keepsBucket(o, int64(bucket)*o.Bucket) {
		return true
	}
	d.replaceRow(d.key, o, bucket)
	if d.splitting() {
		d.dropNote(d.splitNote(d.key, o, bucket))
	}
	return false
}

func (d division) divideMember(o *object, part *codec.Part) (remains bool) {
	held, found := d.sightingOf(d.key, o, part.Row)
	switch {
	case !found:
	case !o.FirstSeen && d.keepsBucket(o, held.last), o.FirstSeen && held.first > d.upTo:
		return true
	case o.FirstSeen && held.last > d.upTo: // its first sighting since the erasure is unknown
		d.replaceMember(part, o, held.last)
		d.doubtForErasure(d.key, o, codec.Period{From: d.upTo + 1, To: held.last + 1})
		return true
	}
	d.replaceRow(d.key, o, part.Row)
	return false
}

// keepsBucket reports whether a bucket stays. One that may hold both erased and later events gets a doubt.
func (d division) keepsBucket(o *object, start int64) bool {
	later := codec.Period{From: d.upTo + 1, To: min(start+o.Bucket, d.newest+1)}
	switch {
	case later.Empty():
		return false
	case start > d.upTo || d.keepsSpanning && !d.doubtsKept:
		return true
	}
	d.doubtForErasure(d.key, o, later)
	return d.keepsSpanning
}
