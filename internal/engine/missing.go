package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/bloom"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// missingEvents are the events that the shard is known to lack. Each makes the windows of its entity that hold its time incomplete,
// until a repair covers it.
//
// Such events come by the thousand just when memory is short, so their marks take a bounded amount of it, in three tiers:
//
//   - A mark names one event, and also ends when the shard saves that.
//   - A span names an entity or one of its objects, and a period (missingspans.go).
//   - A filter takes the entities of the oldest spans. Only a repair of all entities clears it, and it may claim an entity wrongly.
type missingEvents struct {
	marks []missingEvent // by entity, and then by event
	spans missingSpans
	// unlisted has the entities of the events that neither has room for, and unlistedIn covers their times.
	unlisted   bloom.Filter
	unlistedIn codec.Period
	// silent stands for the events whose entities nobody knows.
	silent shardMarks

	records recordMarks
	healing streamHealing
}

type missingEvent struct {
	entity, event uint64 // hashes of the key and of the ID
	time          int64
}

func (e missingEvent) span() codec.MissingSpan {
	return codec.MissingSpan{Entity: e.entity, Period: codec.Period{From: e.time, To: e.time + 1}}
}

const maxMissingEvents = codec.MaxMissingEvents

func compareMissing(a, b missingEvent) int {
	return cmp.Or(cmp.Compare(a.entity, b.entity), cmp.Compare(a.event, b.event))
}

// markMissing applies a command of KindMarkMissing. It passes over the events that the shard has, that are erased, or that no check can have counted.
func (st *store) markMissing(reported *codec.Missing) codec.Outcome {
	m, possible := &st.missing, st.markableTimes()
	if len(reported.Spans) > 0 && st.rules < codec.RulesV6 {
		return codec.Invalid
	}
	past := codec.Period{To: possible.From}
	expired := []codec.MissingSpan{{Period: reported.UnlistedIn.Intersect(past)}}
	for u := range reported.Listed() {
		if st.rules >= codec.RulesV5 && st.isErasedAt(u.Key, u.Time) {
			continue
		}
		if st.holdsID(dedup.NewID(u.ID, st.boundHash(u.Key))) {
			continue
		}
		event, _ := codec.IdentityOf(u.ID)
		if mark := (missingEvent{st.hasher.Sum64(u.Key), event, u.Time}); possible.Contains(u.Time) {
			m.add(mark)
		} else if past.Contains(u.Time) {
			expired = append(expired, mark.span())
		}
	}
	if period := reported.UnlistedIn.Intersect(possible); !period.Empty() {
		m.unlisted.Merge(reported.Unlisted)
		m.unlistedIn = m.unlistedIn.Hull(period)
	}
	for i, span := range reported.Spans {
		reported.Spans[i].Period = span.Intersect(possible)
		if span.Period = span.Intersect(past); !span.Empty() {
			expired = append(expired, span)
		}
	}
	st.rememberExpired(expired)
	st.addMissingSpans(reported.Spans...)
	st.dropSiblingsGaps() // a client sends all children the marks that it had for their parent
	if st.rules >= codec.RulesV6 {
		st.foldMarksIntoSpans()
	} else {
		m.tidy()
	}
	st.reviewMissing()
	return codec.Saved
}

// markableTimes returns the times of the events whose lack some answer may show.
func (st *gapState) markableTimes() codec.Period {
	possible := codec.Period{From: st.longestHorizon(), To: st.stamp + maxEarliness + 1}
	if st.marksOutlastWindows() {
		possible.From = 0
	}
	if st.rules >= codec.RulesV4 {
		possible.To += 2 * stampDoubt // a read counts an event that is so early, by a clock that may be so far ahead of the stamp
	}
	return possible
}

// longestHorizon returns the earliest time that any question can reach.
func (st *gapState) longestHorizon() int64 {
	earliest := st.stamp
	for _, o := range st.objects {
		earliest = min(earliest, st.eventsMatterFrom(o, st.stamp))
	}
	return earliest
}

// add keeps the later of an event's two marks. It doesn't sort, since a flood brings every shard several commands a second.
func (m *missingEvents) add(mark missingEvent) {
	if i, found := slices.BinarySearchFunc(m.marks, mark, compareMissing); found {
		m.marks[i].time = max(m.marks[i].time, mark.time)
	} else {
		m.marks = slices.Insert(m.marks, i, mark)
	}
}

// tidy moves the oldest marks into the filter if there are too many, before RulesV6.
func (m *missingEvents) tidy() {
	newestFirst := func(a, b missingEvent) int { return cmp.Compare(b.time, a.time) }
	if len(m.marks) <= maxMissingEvents {
		return
	}
	slices.SortStableFunc(m.marks, newestFirst)
	for _, mark := range m.marks[maxMissingEvents/2:] {
		m.unlisted.Add(mark.entity)
		m.unlistedIn = m.unlistedIn.Hull(codec.Period{From: mark.time, To: mark.time + 1})
	}
	m.marks = slices.Clone(m.marks[:maxMissingEvents/2])
	slices.SortFunc(m.marks, compareMissing)
}

// reviewMissing has the reads and writes that a mark may concern look at the marks.
func (st *gapState) reviewMissing() {
	st.hasMissing = !st.missing.isEmpty()
	st.noteGapUntil(st.missing.unlistedIn.To)
	for _, mark := range st.missing.silent {
		st.noteGapUntil(mark.To)
	}
	for _, mark := range st.missing.marks {
		st.noteGapUntil(mark.time + 1)
	}
	st.noteGapUntil(st.missing.records.hull().To)
}

func (m *missingEvents) isEmpty() bool {
	return len(m.marks)+len(m.spans.MissingSpans)+len(m.records) == 0 && m.unlistedIn.Empty() && len(m.silent) == 0
}

func (st *gapState) findMarkOf(u *update) (i int, found bool) {
	return slices.BinarySearchFunc(st.missing.marks, missingEvent{entity: st.hasher.Sum64(u.key), event: u.event}, compareMissing)
}

// clearMarkOf clears the mark of an update that is being saved, if it has one.
func (st *gapState) clearMarkOf(u *update) {
	m := &st.missing
	if i, found := st.findMarkOf(u); found {
		m.marks = slices.Delete(m.marks, i, i+1)
		st.hasMissing = !m.isEmpty()
	}
	st.endRecordMarksOf(u)
}

// expireMissing drops the marks that no window reaches, whenever the stamp has moved from before into another hour.
func (st *gapState) expireMissing(before int64) {
	const hourMs = 3_600_000
	if st.stamp/hourMs == before/hourMs {
		return
	}
	expired := codec.Period{To: st.longestHorizon()}
	st.foldRecordMarks(func(m *recordMark) bool { return m.Overlaps(expired) })
	if st.marksOutlastWindows() {
		st.doubtFirstSightings(expired)
	}
	st.rememberExpired(st.missing.spansIn(expired))
	st.clearMissing(expired, 0)
}

// marksOutlastWindows reports whether a missing event matters once it has expired: a first sighting may be of any age.
func (st *gapState) marksOutlastWindows() bool {
	return st.rules >= codec.RulesV4 && st.keepsFirstSightings()
}

// doubtFirstSightings keeps what the marks of a period mean for first sightings.
func (st *gapState) doubtFirstSightings(p codec.Period) {
	for _, mark := range st.missing.marks {
		if p.Contains(mark.time) {
			st.extendDoubt(missedNote(mark.entity), codec.Period{From: mark.time, To: mark.time + 1})
		}
	}
	for _, span := range st.missing.spans.MissingSpans {
		switch expired := span.Intersect(p); {
		case expired.Empty() || !st.mayKeepFirstSightings(span.Object):
		case span.Entity == codec.AllEntities:
			st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapFirstSeen, Period: expired}})
		default:
			st.extendDoubt(missedNote(span.Entity), expired)
		}
	}
	for _, unlisted := range [...]codec.Period{st.missing.unlistedIn.Intersect(p), st.missing.silent.within(p)} {
		if !unlisted.Empty() {
			st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapFirstSeen, Period: unlisted}})
		}
	}
}

func missedNote(entity uint64) noteKey { return newNoteKey(noteMissed, entity, 0) }

// clearMissing drops the marks of a period. entity is as in a loss.
func (st *gapState) clearMissing(p codec.Period, entity uint64) {
	st.clearObjectSpans(p, entity)
	st.clearMissingEvents(p, entity)
}

// clearMissingEvents is clearMissing without the spans of single objects.
func (st *gapState) clearMissingEvents(p codec.Period, entity uint64) {
	m := &st.missing
	st.foldRecordMarksIn(p, entity, true)
	m.spans.Remove(entity, p, func(object codec.MissingObject) bool { return object == codec.AllObjects })
	m.marks = slices.DeleteFunc(m.marks, func(mark missingEvent) bool {
		return p.Contains(mark.time) && (entity == 0 || mark.entity|1 == entity)
	})
	if entity == 0 && trimPeriod(&m.unlistedIn, p) {
		m.unlisted = nil
	}
	if entity == 0 {
		m.trimSilent(p)
	}
	st.hasMissing = !m.isEmpty()
}

func (m *missingEvents) trimSilent(p codec.Period) {
	for i := range m.silent {
		trimPeriod(&m.silent[i].Period, p)
	}
	m.silent.dropEnded()
}

// trimPeriod takes p off either end of a period, and reports whether that has emptied it.
func trimPeriod(in *codec.Period, p codec.Period) (emptied bool) {
	switch {
	case !p.Overlaps(*in):
	case p.Covers(*in):
		*in, emptied = codec.Period{}, true
	case p.From <= in.From:
		in.From = p.To
	case p.To >= in.To:
		in.To = p.From
	}
	return emptied
}

// lastMissingIn describes the mark that ends last among those of an entity's object in a period. It is zero if there is none.
func (st *gapState) lastMissingIn(key []byte, o *object, p codec.Period) (last codec.Cause) {
	m := &st.missing
	if !st.hasMissing {
		return last
	}
	consider := func(why api.Why, marked codec.Period) {
		if marked.To > last.To && marked.Overlaps(p) {
			last = codec.Cause{Why: why, Period: marked}
		}
	}
	entity := st.hasher.Sum64(key)
	for _, mark := range m.records.ofEntity(entity) {
		if mark.To > last.To && mark.flagged().Overlaps(p) && mark.concerns(o) {
			last = mark.cause()
		}
	}
	i, _ := slices.BinarySearchFunc(m.marks, missingEvent{entity: entity}, compareMissing)
	for ; i < len(m.marks) && m.marks[i].entity == entity; i++ {
		consider(api.WhyEventUnsaved, m.marks[i].span().Period)
	}
	for _, mark := range m.silent {
		consider(api.WhyPendingLost, mark.Period)
	}
	if m.unlistedIn.Overlaps(p) && m.unlisted.MayHave(entity) {
		consider(api.WhyEventUnsaved, m.unlistedIn)
	}
	consider(api.WhyEventUnsaved, m.spans.Last(entity, o.ref(), p))
	return last
}

func (m *missingEvents) appendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(m.marks)))
	for _, mark := range m.marks {
		dst = binary.LittleEndian.AppendUint64(dst, mark.entity)
		dst = binary.LittleEndian.AppendUint64(dst, mark.event)
		dst = codec.AppendTime(dst, mark.time)
	}
	return m.unlistedIn.AppendTo(codec.AppendBytes(dst, m.unlisted))
}

// read leaves the spans alone, which are a section.
func (m *missingEvents) read(r *codec.Reader) {
	for range r.Int(maxMissingEvents) {
		m.marks = append(m.marks, missingEvent{entity: r.Uint64(), event: r.Uint64(), time: r.Time()})
	}
	m.unlisted = bytes.Clone(r.Bytes())
	m.unlistedIn = r.Period()
	if !m.unlisted.Valid() || !slices.IsSortedFunc(m.marks, compareMissing) {
		r.Fail()
	}
}

// HasSaved reports whether the shard remembers the ID of an entity's live update.
func (s *Shard) HasSaved(key, body []byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.serving() && s.store.holdsID(dedup.NewID(body, s.store.boundHash(key)))
}
