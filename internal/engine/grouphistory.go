package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A repair, or an erasure of the counter's entity, does to each group's buckets what it would do to those of a counter without groups.

// editedGroups returns a counter's items, after edit has changed each bucket that has not expired, or has reported that it goes.
func (st *recordState) editedGroups(key []byte, o *object, edit func(cell []byte, bucket *table.Row) (stays bool)) (edited []run.Item) {
	var t table.Table
	v := st.viewOf(key, o)
	for _, it := range st.keptItems(&v) {
		g, kept := storedGroupOf(it.Cells), []table.Row(nil)
		t.Open(g.buckets)
		for i, _ := t.Search(uint64(st.groupFrom(o, &g) / o.bucket)); i < t.Rows; i++ {
			if bucket := t.Row(i); edit(g.cell, &bucket) {
				kept = append(kept, bucket)
			}
		}
		if len(kept) == 0 {
			continue
		}
		if newest := int64(kept[len(kept)-1].Key) * o.bucket; newest < o.floor(it.Time) {
			it.Time = newest + o.bucket - 1 // an erasure takes it that no event is later
		}
		edited = append(edited, run.Item{Time: it.Time, Cells: groupCells(g.cell, st.Era, kept)})
	}
	return edited
}

// groupCells shares no scratch space, since a preview holds only a read lock.
func groupCells(cell []byte, era uint16, rows []table.Row) []byte {
	buckets := new(table.Writer).Encode(rows, false)
	return append(appendGroupHead(slices.Clone(cell), era, len(buckets)), buckets...)
}

// erasuresRow names the note of a split that counts the erasures of a counter's entity. An erasure reads no file, so it can't list the
// entity's groups and drop their notes. It changes the keys of those instead.
const erasuresRow = 0

// groupSplitRow takes the place of a bucket's number in the key of a split's note.
func (st *gapState) groupSplitRow(key []byte, o *object, cell []byte, bucket uint64) uint64 {
	return mix(st.hasher.Sum64(cell)+uint64(st.noteRow(st.splitNote(key, o, erasuresRow), 0))) + bucket
}

// removeFromGroups is removeFromBucket for all of a counter's buckets at once. A part with a Row is one at the period's edge that a preview asks about.
func (r removal) removeFromGroups(part *codec.Part, o *object, horizon int64) (replaced uint64) {
	first, last := uint64(max(r.period.From, horizon)/o.bucket), uint64((r.period.To-1)/o.bucket)
	if part.Row != 0 {
		if _, getsEvents := r.trueSighting(part); r.preview != nil && getsEvents && first <= part.Row && part.Row <= last {
			r.replacesBucket(part.Key, o, int64(part.Row)*o.bucket)
		}
		return 0
	}
	replaces, cleared, hasChanged := map[uint64]bool{}, map[uint64]bool{}, false
	items := r.editedGroups(part.Key, o, func(cell []byte, bucket *table.Row) bool {
		if bucket.Key < first || bucket.Key > last {
			return true
		}
		if _, isKnown := replaces[bucket.Key]; !isKnown {
			replaces[bucket.Key] = r.replacesBucket(part.Key, o, int64(bucket.Key)*o.bucket)
		}
		if !replaces[bucket.Key] {
			return true
		}
		later, hasLater := r.afterSplitPoint(part.Key, o.total, r.groupSplitRow(part.Key, o, cell, bucket.Key), r.period.To)
		if o.Kind == schema.Count {
			replaced += uint64(bucket.A - later.A)
		} else if !hasLater {
			cleared[bucket.Key] = true
		}
		bucket.Total, hasChanged = later, true
		return hasLater
	})
	if hasChanged && r.preview == nil {
		r.replaceItems(part.Key, o, items)
	}
	return replaced + uint64(len(cleared))
}

// divideGroups is divideBucket for all of a counter's buckets at once.
func (d division) divideGroups(o *object) (remains bool) {
	keeps := map[uint64]bool{}
	items := d.editedGroups(d.key, o, func(cell []byte, bucket *table.Row) bool {
		if _, isKnown := keeps[bucket.Key]; !isKnown {
			keeps[bucket.Key] = d.keepsBucket(o, int64(bucket.Key)*o.bucket)
		}
		if !keeps[bucket.Key] && d.splitting() {
			d.dropNote(d.splitNote(d.key, o, d.groupSplitRow(d.key, o, cell, bucket.Key)))
		}
		return keeps[bucket.Key]
	})
	d.replaceItems(d.key, o, items)
	return len(items) > 0
}
