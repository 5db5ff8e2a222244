package codec

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// MissingSpan says that an entity, or one of its objects, lacks some events of a period. It names no event, so no save ends it.
type MissingSpan struct {
	// Entity is the Hasher's Sum64 of a key, or AllEntities.
	Entity uint64
	Object MissingObject
	Period
}

// AllEntities is the MissingSpan.Entity of events whose keys are unknown.
const AllEntities = 0

// MissingObject is AllObjects, LaterTypes, or a result of OnlyObject, LaterObjects or ObjectOfAll.
type MissingObject uint64

// missingObjectBits is how many bits OnlyObject takes. An entity type follows them.
const missingObjectBits = 17

// AllObjects is the MissingSpan.Object of events that no object of the entity has.
const AllObjects MissingObject = 0

// OnlyObject returns the MissingSpan.Object for one object.
func OnlyObject(id schema.ObjectID) MissingObject { return MissingObject(id) + 1 }

// LaterObjects returns the MissingSpan.Object for the objects of an entity type that are yet to be filled. Such a span flags nothing itself.
func LaterObjects(entity schema.EntityID) MissingObject {
	return (MissingObject(entity) + 1) << missingObjectBits
}

// LaterTypes is the MissingSpan.Object of events that name no present entity. Only the fill of an entity type that is added later reads it.
const LaterTypes MissingObject = 1 << 62

// IsLater reports whether the value is LaterTypes or a result of LaterObjects.
func (o MissingObject) IsLater() bool { return o != AllObjects && o%(1<<missingObjectBits) == 0 }

// ObjectOfAll is OnlyObject for a span of AllEntities. It names the type too, since types share the IDs of objects.
func ObjectOfAll(ref ObjectRef) MissingObject {
	return LaterObjects(ref.Entity) | OnlyObject(ref.Object)
}

// MissingSpans is sorted by entity, object and time. The spans of one entity and object don't overlap.
type MissingSpans []MissingSpan

const (
	// joinSpansWithinMs makes one span of a burst.
	joinSpansWithinMs = 60_000
	// maxSpansPerObject keeps one entity from using the room of the others.
	maxSpansPerObject = 16
)

func compareSpans(a, b MissingSpan) int {
	return cmp.Or(cmp.Compare(a.Entity, b.Entity), cmp.Compare(a.Object, b.Object), cmp.Compare(a.From, b.From))
}

// find returns the range of the spans that have exactly this entity and object.
func (s MissingSpans) find(entity uint64, object MissingObject) (from, to int) {
	from, _ = slices.BinarySearchFunc(s, MissingSpan{entity, object, Period{From: math.MinInt64}}, compareSpans)
	for to = from; to < len(s) && s[to].Entity == entity && s[to].Object == object; {
		to++
	}
	return from, to
}

// Add joins a span with its neighbours. If its entity and object then have too many, it joins the two that are nearest.
func (s *MissingSpans) Add(added MissingSpan) {
	if added.Empty() {
		return
	}
	from, to := s.find(added.Entity, added.Object)
	var room [maxSpansPerObject + 1]MissingSpan
	own := room[:0]
	near := Period{From: added.From - joinSpansWithinMs, To: added.To + joinSpansWithinMs}
	for _, span := range (*s)[from:to] {
		if span.Overlaps(near) {
			added.Period = added.Hull(span.Period)
		} else {
			own = append(own, span)
		}
	}
	own = append(own, added)
	slices.SortFunc(own, compareSpans)
	if len(own) > maxSpansPerObject {
		nearest := 1
		for i := 2; i < len(own); i++ {
			if own[i].From-own[i-1].To < own[nearest].From-own[nearest-1].To {
				nearest = i
			}
		}
		own[nearest-1].To = own[nearest].To
		own = slices.Delete(own, nearest, nearest+1)
	}
	*s = slices.Replace(*s, from, to, own...)
}

// AddAll is Add for each span, in sorted order. It moves each of the earlier spans once, unless there are only a few to add.
func (s *MissingSpans) AddAll(added []MissingSpan) {
	const few = 32
	slices.SortStableFunc(added, compareSpans)
	var rest MissingSpans
	if len(added) > few {
		rest, *s = *s, make(MissingSpans, 0, len(*s)+len(added))
	}
	for _, span := range added {
		_, end := rest.find(span.Entity, span.Object)
		*s, rest = append(*s, rest[:end]...), rest[end:]
		s.Add(span)
	}
	*s = append(*s, rest...)
}

// Last returns the span that ends last among those that concern an entity's object in a period. It is empty if none does.
func (s MissingSpans) Last(entity uint64, object ObjectRef, p Period) Period {
	return s.last(entity, AllObjects, p).OrLater(s.last(entity, OnlyObject(object.Object), p)).
		OrLater(s.last(AllEntities, AllObjects, p)).OrLater(s.last(AllEntities, ObjectOfAll(object), p))
}

// OrLater returns the period that ends last.
func (p Period) OrLater(other Period) Period {
	if other.To > p.To {
		return other
	}
	return p
}

// Has reports whether a span of exactly this entity and object overlaps a period.
func (s MissingSpans) Has(entity uint64, object MissingObject, p Period) bool {
	return s.last(entity, object, p).To > 0
}

func (s MissingSpans) last(entity uint64, object MissingObject, p Period) (last Period) {
	from, to := s.find(entity, object)
	for _, span := range s[from:to] {
		if span.Overlaps(p) {
			last = span.Period
		}
	}
	return last
}

// Remove takes a period out of the spans of an entity, or of all if that is AllEntities. It ignores the lowest bit of the entity's
// hash, and leaves alone the spans whose objects it is not to clear.
func (s *MissingSpans) Remove(entity uint64, p Period, clears func(MissingObject) bool) {
	from, to := 0, len(*s)
	if entity != AllEntities {
		from, _ = s.find(entity&^1, AllObjects)
		to, _ = s.find(entity|1, math.MaxUint64)
	}
	var left MissingSpans
	for _, span := range (*s)[from:to] {
		if !span.Overlaps(p) || !clears(span.Object) {
			left = append(left, span)
			continue
		}
		for _, rest := range [...]Period{{From: span.From, To: p.From}, {From: p.To, To: span.To}} {
			if !rest.Empty() {
				left = append(left, MissingSpan{span.Entity, span.Object, rest})
			}
		}
	}
	if *s = slices.Replace(*s, from, to, left...); len(*s) == 0 {
		*s = nil
	}
}

// AppendTo appends nothing if there is no span.
func (s MissingSpans) AppendTo(dst []byte) []byte {
	for _, span := range s {
		dst = span.AppendTo(binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, span.Entity), uint64(span.Object)))
	}
	return dst
}

// MissingSpans reads all that is left.
func (r *Reader) MissingSpans() (s MissingSpans) {
	for r.More() {
		s = append(s, MissingSpan{r.Uint64(), MissingObject(r.Uvarint()), r.Period()})
	}
	if !slices.IsSortedFunc(s, compareSpans) {
		r.Fail()
	}
	return s
}
