package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A record that is sent again under its ID, corrected, ends its own marks. There are two cases:
//
//   - The first record was rejected. The second is then a new event, and saving it is the evidence.
//   - The first had a bad field, and was saved for the objects that could do without. The second has other values under a known ID,
//     which is a conflict unless every object that took the first would get the same again. It is then a duplicate, and is
//     written to the objects that lack it. A sequence that has stored the item without the bad value gets the whole item in its place.

// endRecordMarksOf ends the marks of the rejected records that have the ID of an update which is being saved.
func (st *gapState) endRecordMarksOf(u *update) {
	marks := &st.missing.records
	if from, to := marks.find(st.hasher.Sum64(u.key), u.event, u.event); from < to {
		kept := slices.DeleteFunc((*marks)[from:to], func(m *recordMark) bool { return m.why != api.WhyBadField })
		*marks = slices.Delete(*marks, from+len(kept), to)
		st.hasMissing = !st.missing.isEmpty()
	}
}

// markBadField marks the objects that an update omits, so that it can be corrected. It reports false if it is too old for that.
// The update must still have all of its inputs.
func (st *store) markBadField(u *update) bool {
	if st.rules < codec.RulesV7 || u.time < st.idClock()-st.rememberIDs || st.underRepair(u.key, u.time) {
		return false
	}
	e := &st.entities[u.entity]
	mark := &recordMark{entity: st.hasher.Sum64(u.key), event: u.event, Period: codec.Period{From: u.time, To: u.time + 1}, entityType: e.id, why: api.WhyBadField}
	for o := range e.omittedBy(u.omitted) {
		mark.objects = append(mark.objects, codec.OnlyObject(o.ID))
	}
	for _, in := range u.inputs {
		if mark.concerns(in.object) {
			mark.items = append(mark.items, partialItem{in.object.ID, st.hasher.Sum64(in.cells)})
		}
	}
	mark.taken = st.hashTaken(u, mark)
	st.addRecordMark(mark)
	return true
}

// partialItem is an item that a sequence has stored without a bad value.
type partialItem struct {
	object schema.ObjectID
	cells  uint64 // a hash
}

// hashTaken sums up what an update gives to the objects that a mark doesn't concern, or to all once it is corrected. So no outcome depends
// on which items a correction could complete.
func (st *recordState) hashTaken(u *update, mark *recordMark) (sum uint64) {
	for _, in := range u.inputs {
		if in.object.hidden || mark.concerns(in.object) && !mark.isCorrected {
			continue
		}
		value := uint64(in.value)
		if in.object.inputKind == inputItem {
			value = st.hasher.Sum64(in.cells)
		}
		sum += mix(mix(uint64(in.object.ID)+1) ^ value)
	}
	return sum
}

// markCorrectedBy returns the mark that an update with a known ID and other values corrects or has corrected, or nil if it is a conflict.
func (st *store) markCorrectedBy(u *update) *recordMark {
	if !st.hasMissing || u.omitted != nil {
		return nil
	}
	from, to := st.missing.records.find(st.hasher.Sum64(u.key), u.event, u.event)
	for _, mark := range st.missing.records[from:to] {
		// History would need the care of an import: it may be erased, or move a first sighting.
		isHistory := mark.From <= st.erasedUpTo || st.entities[u.entity].keepsFirstSeen && mark.From < st.stamp-min(maxLateness, st.shortestKeep)
		if mark.why == api.WhyBadField && (!isHistory || mark.isCorrected) && st.hashTaken(u, mark) == mark.taken {
			return mark
		}
	}
	return nil
}

// correct takes an update whose ID the shard has with other values.
func (st *store) correct(u *update) codec.Outcome {
	mark := st.markCorrectedBy(u)
	if mark == nil {
		return codec.IDConflict
	}
	if mark.isCorrected {
		return codec.Duplicate
	}
	lacking, isLacking := *u, false
	lacking.inputs, lacking.time = nil, mark.From
	left := slices.Clone(mark.items)
	for _, in := range u.inputs {
		if i := slices.IndexFunc(left, func(it partialItem) bool { return it.object == in.object.ID }); i >= 0 {
			if st.isSiblings(u.key) || st.completeItem(u.key, &in, mark.From, left[i].cells) {
				left = slices.Delete(left, i, i+1)
			}
		} else if isLacking = mark.concerns(in.object) || in.object.hidden && isLacking; isLacking { // parts follow their owner
			lacking.inputs = append(lacking.inputs, in)
		}
	}
	// The mark stays, for the items that are left, and to recognise a retry of the correction.
	mark.objects, mark.items, mark.isCorrected = nil, left, true
	for _, it := range left {
		mark.objects = append(mark.objects, codec.OnlyObject(it.object))
	}
	mark.taken = st.hashTaken(u, mark)
	st.markUnblocked(&lacking)
	st.write(&lacking, st.findAgain(u), fillOnly)
	return codec.Duplicate
}

// maxCompletedLimit bounds the sequences that a correction rebuilds.
const maxCompletedLimit = 1000

// completeItem puts an input in the place of the partial item that has a time and a hash of its cells, and reports whether it could.
func (st *recordState) completeItem(key []byte, in *input, time int64, partial uint64) bool {
	o := in.object
	// The schema as it is written says whether an object is on disk, since the copies take different times to bring one back.
	isOnDisk := slices.ContainsFunc(st.entity(o.entity).Objects, func(written schema.Object) bool { return written.ID == o.ID && written.OnDisk })
	if isOnDisk || o.Limit > maxCompletedLimit {
		return false
	}
	v := st.viewOf(key, o)
	items := st.keptItems(&v)
	i := slices.IndexFunc(items, func(it run.Item) bool { return it.Time == time && st.hasher.Sum64(it.Cells) == partial })
	if i >= 0 {
		items[i].Cells = in.cells
		st.replaceItems(key, o, items)
	}
	return i >= 0
}

// dropSettledMarks drops the marks that flag nothing, once the shard may have forgotten their IDs.
func (st *onceState) dropSettledMarks() {
	st.missing.records = slices.DeleteFunc(st.missing.records, func(m *recordMark) bool {
		return len(m.objects) == 0 && m.To < st.idClock()-st.rememberIDs-maxLateness
	})
	st.hasMissing = !st.missing.isEmpty()
}
