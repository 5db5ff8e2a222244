package engine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A recordMark says that some objects of an entity lack an event because its record was bad, from RulesV7 on. Unlike a span it
// knows its source and its event, so a corrected record ends it (correction.go).
//
// Such marks stand in front of the tiers of missingEvents. One that is displaced, that expires, or of which a repair covers a part, is
// folded into those tiers, so the rules for all that stay in one place.
type recordMark struct {
	entity, event uint64 // hashes of the key and of the ID; no save ends a mark whose event is 0
	codec.Period
	objects    []codec.MissingObject
	entityType schema.EntityID
	why        api.Why // WhyDeadLetter, WhyLateRecord or WhyBadField
	isUndated  bool    // as in codec.RejectedUpdate
	stream     string

	// With WhyBadField:
	taken       uint64 // see hashTaken
	items       []partialItem
	isCorrected bool
}

// recordMarks is sorted by entity, and then by event.
type recordMarks []*recordMark

const maxRecordMarks = 4096

// find returns the range of an entity's marks for the events from first to last.
func (all recordMarks) find(entity, first, last uint64) (from, to int) {
	from, _ = slices.BinarySearchFunc(all, entity, func(m *recordMark, entity uint64) int {
		return cmp.Or(cmp.Compare(m.entity, entity), cmp.Compare(m.event, first))
	})
	for to = from; to < len(all) && all[to].entity == entity && all[to].event <= last; {
		to++
	}
	return from, to
}

func (all recordMarks) ofEntity(entity uint64) recordMarks {
	from, to := all.find(entity, 0, 1<<64-1)
	return all[from:to]
}

// hull covers the marks that flag some answer.
func (all recordMarks) hull() (marked codec.Period) {
	for _, m := range all {
		if m.flagsSomeObject() {
			marked = marked.Hull(m.Period)
		}
	}
	return marked
}

// flagged returns the times whose windows the mark makes incomplete.
func (m *recordMark) flagged() codec.Period {
	if m.isUndated {
		return codec.Period{To: m.To}
	}
	return m.Period
}

func (m *recordMark) cause() codec.Cause {
	return codec.Cause{Why: m.why, Stream: m.stream, Period: m.Period}
}

func (m *recordMark) isOfAllObjects() bool { return slices.Contains(m.objects, codec.AllObjects) }

func (m *recordMark) concerns(o *object) bool {
	return o.entity == m.entityType && (m.isOfAllObjects() || slices.Contains(m.objects, codec.OnlyObject(o.ID)))
}

func (m *recordMark) flagsSomeObject() bool {
	return slices.ContainsFunc(m.objects, func(o codec.MissingObject) bool { return !o.IsLater() })
}

func (m *recordMark) appendSpans(spans []codec.MissingSpan) []codec.MissingSpan {
	for _, object := range m.objects {
		spans = append(spans, codec.MissingSpan{Entity: m.entity, Object: object, Period: m.Period})
	}
	return spans
}

// markRejected applies a command of KindMarkRejected. It passes over an event that the entity has, since its correction may have come first.
func (st *store) markRejected(rejected *codec.Rejected) codec.Outcome {
	possible := st.markableTimes()
	var expired []codec.MissingSpan
	for _, u := range rejected.Updates {
		mark := &recordMark{
			entity: st.hasher.Sum64(u.Key), Period: codec.Period{From: u.From, To: min(u.To, possible.To)}, objects: u.Objects,
			entityType: codec.EntityOf(u.Key), why: api.WhyDeadLetter, isUndated: u.IsUndated, stream: rejected.Stream,
		}
		if len(u.ID) > 0 {
			mark.event, _ = codec.IdentityOf(u.ID)
		}
		if u.IsLate {
			mark.why = api.WhyLateRecord
		}
		switch {
		case mark.Empty(), u.IsLate && st.isErasedAt(u.Key, u.From), len(u.ID) > 0 && st.holdsID(dedup.NewID(u.ID, st.boundHash(u.Key))):
		case mark.To <= possible.From:
			expired = mark.appendSpans(expired)
		default:
			st.addRecordMark(mark)
		}
	}
	st.rememberExpired(expired)
	return codec.Saved
}

// addRecordMark keeps one mark of a record that is reported again. If there are too many, it folds the oldest quarter.
func (st *gapState) addRecordMark(added *recordMark) {
	marks := &st.missing.records
	from, to := marks.find(added.entity, added.event, added.event)
	if slices.ContainsFunc((*marks)[from:to], func(m *recordMark) bool {
		return m.why == added.why && m.stream == added.stream && m.Period == added.Period && m.isUndated == added.isUndated && slices.Equal(m.objects, added.objects)
	}) {
		return
	}
	*marks, st.hasMissing = slices.Insert(*marks, to, added), true
	if added.flagsSomeObject() {
		st.noteGapUntil(added.To)
	}
	if len(*marks) > maxRecordMarks {
		ends := make([]int64, len(*marks))
		for i, m := range *marks {
			ends[i] = m.To
		}
		slices.Sort(ends)
		st.foldRecordMarks(func(m *recordMark) bool { return m.To <= ends[maxRecordMarks/4] })
	}
}

// foldRecordMarks moves some marks into the other tiers, where they flag the same answers.
func (st *gapState) foldRecordMarks(chosen func(*recordMark) bool) {
	if len(st.missing.records) == 0 {
		return
	}
	var spans []codec.MissingSpan
	st.missing.records = slices.DeleteFunc(st.missing.records, func(m *recordMark) bool {
		if !chosen(m) {
			return false
		}
		if m.isOfAllObjects() {
			st.missing.keepFromStreams(m.Period)
		}
		if m.why == api.WhyLateRecord {
			st.missing.add(missingEvent{m.entity, m.event, m.From})
		} else {
			spans = m.appendSpans(spans)
		}
		for _, o := range st.objects {
			if m.isUndated && m.concerns(o) {
				undated := codec.Lack{Value: codec.NeededValue{Name: codec.UndatedPrefix}, Object: o.ref(), Period: m.Period, Entities: codec.NewEntitySet([]uint64{m.entity})}
				st.addLack(lack{Lack: undated, streamSource: streamSource{stream: m.stream}})
			}
		}
		return true
	})
	st.addMissingSpans(spans...)
	st.foldMarksIntoSpans()
}

// foldRecordMarksIn goes before a period is taken out of the other tiers: out of the spans of all objects, or of single ones.
// entity is as in a loss.
func (st *gapState) foldRecordMarksIn(p codec.Period, entity uint64, ofAllObjects bool) {
	isChosen := func(m *recordMark) bool {
		return m.Overlaps(p) && (entity == 0 || m.entity|1 == entity) && m.isOfAllObjects() == ofAllObjects
	}
	st.missing.records = slices.DeleteFunc(st.missing.records, func(m *recordMark) bool { return isChosen(m) && p.Covers(m.Period) && !m.isUndated })
	st.foldRecordMarks(isChosen)
}

// inheritRecordMarks adds an object that is being filled to the marks of the records that were rejected before it was added.
func (st *gapState) inheritRecordMarks(o *object, filled codec.Period) {
	for _, m := range st.missing.records {
		if m.flagged().Overlaps(filled) && slices.Contains(m.objects, codec.LaterObjects(o.entity)) && !m.concerns(o) {
			m.objects = append(m.objects, codec.OnlyObject(o.ID))
			st.noteGapUntil(m.To)
		}
	}
}

func (all *recordMarks) appendTo(dst []byte) []byte {
	for _, m := range *all {
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, m.entity), m.event)
		dst = binary.AppendUvarint(codec.AppendMissingObjects(m.AppendTo(dst), m.objects), uint64(m.entityType))
		dst = binary.AppendUvarint(codec.AppendBytes(append(dst, byte(m.why), byte(oneIf(m.isUndated))), []byte(m.stream)), m.taken)
		dst = binary.AppendUvarint(dst, uint64(len(m.items)))
		for _, it := range m.items {
			dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(it.object)), it.cells)
		}
		dst = append(dst, byte(oneIf(m.isCorrected)))
	}
	return dst
}

func (all *recordMarks) read(r *codec.Reader) {
	for r.More() && len(*all) < maxRecordMarks {
		m := &recordMark{
			r.Uint64(), r.Uint64(), r.Period(), r.MissingObjects(), schema.EntityID(r.Int(1<<16 - 1)),
			api.Why(r.Byte()), r.Int(1) == 1, r.StreamNameOrNone(), r.Uvarint(), nil, false,
		}
		for range r.Int(schema.MaxObjects) {
			m.items = append(m.items, partialItem{schema.ObjectID(r.Int(1<<16 - 1)), r.Uint64()})
		}
		m.isCorrected = r.Int(1) == 1
		if *all = append(*all, m); m.why != api.WhyDeadLetter && m.why != api.WhyLateRecord && m.why != api.WhyBadField {
			r.Fail()
		}
	}
	if !slices.IsSortedFunc(*all, func(a, b *recordMark) int {
		return cmp.Or(cmp.Compare(a.entity, b.entity), cmp.Compare(a.event, b.event))
	}) {
		r.Fail()
	}
}
