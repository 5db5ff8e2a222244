package engine

import (
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// lack is a shard's note that a stream's events of a period lacked a needed value. It makes one object's windows incomplete, for
// its entities, until a repair covers the period or the stream's consumer explains the lack. For a table see tableAwaitingLoad.
//
// A lack of codec.UnreadableTime makes every window incomplete that starts before its end, until a repair covers its period.
// One with codec.UndatedPrefix does so for its own object and entities.
type lack struct {
	codec.Lack
	streamSource // without a declaration, unless the records fit it
	// isClosed says that a later lack starts another note, so as not to flag the time between them, which a repair has covered.
	isClosed bool
}

type lacks []lack

// maxLackingEntities bounds the entities that all of a shard's notes list together. Past it, a lack is noted for all entities.
const maxLackingEntities = 1 << 16

func (all lacks) listed() (entities int) {
	for i := range all {
		entities += len(all[i].Entities)
	}
	return entities
}

func (l *lack) isOfTime() bool { return l.Value == codec.UnreadableTime }

func (l *lack) isUndated() bool { return strings.HasPrefix(l.Value.Name, codec.UndatedPrefix) }

func (l *lack) valueName() string { return strings.TrimPrefix(l.Value.Name, codec.UndatedPrefix) }

func (l *lack) cause() codec.Cause {
	why := api.WhyValueLacking
	switch name := l.valueName(); {
	case l.isOfTime(), name == codec.UnreadableKey:
		why = api.WhyUnreadableRecord
	case name == "":
		why = api.WhyDeadLetter
	case strings.HasPrefix(name, codec.AmbiguousPrefix):
		why = api.WhyAmbiguousRecord
	}
	return codec.Cause{Why: why, Stream: l.stream, Period: l.Period}
}

// noteLacks applies a command of KindNoteLacks or KindNoteCarriedLacks.
func (st *onceState) noteLacks(c *codec.StreamLacks) codec.Outcome {
	i := slices.IndexFunc(st.streams.list, func(s codec.Stream) bool { return s.Name == c.Stream })
	if i < 0 {
		return codec.Overtaken
	}
	source := streamSource{stream: c.Stream}
	if c.AreCarried {
		source.carries = st.streams.list[i].Carries
	}
	for _, l := range st.lacks {
		if !st.lackMatters(&l) {
			st.rememberExpiredLack(l)
		}
	}
	isExplained := func(l lack) bool { return l.stream == c.Stream && !l.isOfTime() && st.explains(c, l.Value) }
	st.lacks = slices.DeleteFunc(st.lacks, func(l lack) bool { return !st.lackMatters(&l) || isExplained(l) })
	st.expiredLacks = slices.DeleteFunc(st.expiredLacks, isExplained)
	for _, noted := range c.Noted {
		if noted.To = min(noted.To, st.stamp+maxLateness); !noted.Empty() {
			st.addLack(lack{Lack: noted, streamSource: source})
		}
	}
	return codec.Saved
}

// explains reports whether a command ends the notes of a value. From RulesV6 on, a field's name also ends those of each kind
// of record, as card_id does card_id:type=login.
func (st *onceState) explains(c *codec.StreamLacks, value codec.NeededValue) bool {
	value.Name = strings.TrimPrefix(value.Name, codec.UndatedPrefix)
	field, _, _ := strings.Cut(value.Name, ":")
	return slices.Contains(c.Explained, value) || st.rules >= codec.RulesV6 && slices.Contains(c.Explained, codec.NeededValue{Name: field, Source: value.Source})
}

// addLack widens an object's note to span all its lacks, so that the order in which consumers report them changes nothing.
// Lacks of listed entities have a note apart from those of all entities, which they would otherwise prolong.
func (st *gapState) addLack(added lack) {
	st.noteGapUntil(added.To)
	if len(added.Entities) > 0 && st.lacks.listed()+len(added.Entities) > maxLackingEntities {
		added.Entities = nil
	}
	for i := range st.lacks {
		l := &st.lacks[i]
		isAlike := l.equal(&added.streamSource) && l.Value == added.Value && l.Object == added.Object
		if isAlike && (len(l.Entities) == 0) == (len(added.Entities) == 0) && (l.Overlaps(added.Period) || !l.isClosed && !l.isOfTime()) {
			entities := l.Entities.Union(added.Entities)
			if len(entities) < len(l.Entities) { // the list is full
				added.Entities = nil
				st.addLack(added)
				return
			}
			l.Period, l.Entities = l.Hull(added.Period), entities
			return
		}
	}
	st.lacks = append(st.lacks, added)
	st.boundLacks()
}

// boundLacks turns the oldest notes into losses, which flag all objects until a repair, or flags their tables until a load.
func (st *gapState) boundLacks() {
	for ; len(st.lacks) > codec.MaxLacks; st.lacks = st.lacks[1:] {
		oldest := &st.lacks[0]
		if table := st.tableAwaitingLoad(oldest); table != nil {
			h := st.history(table)
			h.completeFrom, h.gap = max(h.completeFrom, oldest.To), codec.GapStream
		} else {
			st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapStream, Period: oldest.flagged()}})
		}
	}
}

// flagged returns the times whose windows the note makes incomplete.
func (l *lack) flagged() codec.Period {
	if l.isOfTime() || l.isUndated() {
		return codec.Period{To: l.To}
	}
	return l.Period
}

// lackMatters reports whether some answer may still depend on a note. A first sighting may be of any age.
func (st *gapState) lackMatters(l *lack) bool {
	if l.isOfTime() {
		return l.To > st.longestHorizon() || st.keepsFirstSightings()
	}
	o := st.entity(l.Object.Entity).object(l.Object.Object)
	if st.tableAwaitingLoad(l) != nil {
		return l.To > st.eventsMatterFrom(o, st.stamp)
	}
	return o != nil && (l.To > o.horizon(st.stamp) || o.FirstSeen)
}

func (st *gapState) lackConcerns(l *lack, o *object) bool {
	return (l.Object == o.ref() || l.isOfTime()) && st.mayFeed(l.carries, o)
}

// lackIn returns a lack by which an entity's object may have missed events of a period, or nil.
func (st *gapState) lackIn(key []byte, o *object, p codec.Period) *lack {
	for i := range st.lacks {
		if l := &st.lacks[i]; l.flagged().Overlaps(p) && st.lackConcerns(l, o) && l.Entities.Has(st.hasher.Sum64(key)) {
			return l
		}
	}
	return nil
}

// repairLacks removes from the notes a period that has been repaired for all entities.
func (st *gapState) repairLacks(repaired codec.Period) {
	st.lacks = st.lacks.without(repaired, func(l *lack) bool { return st.tableAwaitingLoad(l) != nil && st.lackMatters(l) })
	st.expiredLacks = st.expiredLacks.without(repaired, func(*lack) bool { return false })
	st.boundLacks()
	st.boundExpiredLacks()
}

func (all lacks) without(repaired codec.Period, stays func(*lack) bool) (left lacks) {
	for _, l := range all {
		if stays(&l) {
			left = append(left, l)
			continue
		}
		before, after := l, l
		before.To, before.isClosed = min(l.To, repaired.From), true
		after.From = max(l.From, repaired.To)
		left = append(left, before, after)
	}
	return slices.DeleteFunc(left, func(l lack) bool { return l.Empty() })
}

// LackedValue names a value that a stream's records have lacked.
type LackedValue struct {
	Stream, Name string
	Since        int64 // the time of the first such event that no repair has covered
}

// LackedValues lists the values whose lack makes some of the shard's answers incomplete, once for each object.
func (s *Shard) LackedValues() (values []LackedValue) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, l := range s.store.lacks {
		if s.serving() && !l.isOfTime() && !l.isUndated() && s.store.lackMatters(&l) && s.store.lackConcerns(&l, s.store.entity(l.Object.Entity).object(l.Object.Object)) {
			values = append(values, LackedValue{l.stream, l.Value.Name, l.From})
		}
	}
	return values
}

func (all *lacks) appendTo(dst []byte) []byte {
	for _, l := range *all {
		one := codec.StreamLacks{Stream: l.stream, Noted: []codec.Lack{l.Lack}}
		dst = append(one.AppendTo(dst), byte(varint.Flags(l.isClosed, len(l.Entities) > 0, len(l.carries) > 0)))
		if len(l.Entities) > 0 {
			dst = l.Entities.AppendTo(dst)
		}
		if len(l.carries) > 0 {
			dst = codec.AppendDeclaration(dst, l.carries)
		}
	}
	return dst
}

func (all *lacks) read(r *codec.Reader) {
	for r.More() {
		const isClosed, listsEntities, isCarried = 1, 2, 4
		one, flags := r.StreamLacks(), r.Int(isClosed|listsEntities|isCarried)
		for _, l := range one.Noted {
			if flags&listsEntities != 0 {
				l.Entities = r.EntitySet()
			}
			source := streamSource{stream: one.Stream}
			if flags&isCarried != 0 {
				source.carries = r.Declaration()
			}
			*all = append(*all, lack{l, source, flags&isClosed != 0})
		}
	}
}
