package codec

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/bloom"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Span sums up the updates that a shard has taken for one entity type, with event times from First to Last. A shard's
// ledger is a list of spans. It outlasts the updates' IDs, and tells a tool whether the shard has a file's events.
type Span struct {
	First, Last int64
	Tally
	// Unverifiable means that the tally doesn't describe the span: it dates from before the ledger, or a repair has
	// changed a part of it.
	Unverifiable bool
	// SharedSince, unless it is 0, is the number of shards that the cluster had when an ancestor of the shard made the span. Its tally is then
	// only a part: the sum over all of that ancestor's descendants describes their updates together.
	SharedSince uint32
}

// Alone returns the span as a reader must take it who doesn't add it up with those of the shard's siblings.
func (s Span) Alone() Span {
	s.Unverifiable, s.SharedSince = s.Unverifiable || s.SharedSince != 0, 0
	return s
}

// Tally is a count and two checksums of some updates, in any order.
type Tally struct {
	Count    uint64
	Identity uint64 // of their IDs and times
	Content  uint32 // of their fields
}

// Add counts an update, given what IdentityOf says of it.
func (t *Tally) Add(id uint64, fingerprint uint32, time int64) {
	mixed := (id + uint64(time)) * 0xbf58476d1ce4e5b9
	t.Count++
	t.Identity += (mixed ^ mixed>>29) * 0x94d049bb133111eb
	t.Content += fingerprint
}

// Merge adds another tally.
func (t *Tally) Merge(other Tally) {
	t.Count += other.Count
	t.Identity += other.Identity
	t.Content += other.Content
}

// IdentityOf returns 64 bits of the hash of an update's event ID, and the fingerprint of the event's fields.
func IdentityOf(body []byte) (id uint64, fingerprint uint32) {
	return binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint32(body[8:]) >> 8
}

// Period returns the times from First to Last.
func (s Span) Period() Period { return Period{s.First, s.Last + 1} }

// AppendTo appends the span.
func (s *Span) AppendTo(dst []byte) []byte {
	dst = AppendTime(AppendTime(dst, s.First), s.Last)
	dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, s.Count), s.Identity)
	return varint.Append(dst, uint64(s.Content), uint64(s.SharedSince)<<1|varint.Flags(s.Unverifiable))
}

// Span reads what Span.AppendTo wrote.
func (r *Reader) Span() Span {
	s := Span{First: r.Time(), Last: r.Time()}
	s.Tally = Tally{r.Uvarint(), r.Uint64(), uint32(r.Uvarint())}
	flags := r.Int(math.MaxInt32)
	s.Unverifiable, s.SharedSince = flags&1 != 0, uint32(flags>>1)
	if s.Last < s.First {
		r.Fail()
	}
	return s
}

func appendBool(dst []byte, b bool) []byte {
	if b {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Period is the event times from From up to, but not including, To.
type Period struct{ From, To int64 }

// Contains reports whether a time is in the period.
func (p Period) Contains(time int64) bool { return p.From <= time && time < p.To }

// Covers reports whether all of another period is in this one.
func (p Period) Covers(other Period) bool { return p.From <= other.From && other.To <= p.To }

// CoveredBy reports whether some periods together cover this one.
func (p Period) CoveredBy(others iter.Seq[Period]) bool {
	for shrunk := true; shrunk && !p.Empty(); {
		shrunk = false
		for other := range others {
			if other.Contains(p.From) {
				p.From, shrunk = other.To, true
			}
		}
	}
	return p.Empty()
}

// Overlaps reports whether two periods share a time.
func (p Period) Overlaps(other Period) bool { return p.From < other.To && other.From < p.To }

// Empty reports whether the period holds no time.
func (p Period) Empty() bool { return p.To <= p.From }

// Hull returns the shortest period that covers both.
func (p Period) Hull(other Period) Period {
	switch {
	case p.Empty():
		return other
	case other.Empty():
		return p
	}
	return Period{min(p.From, other.From), max(p.To, other.To)}
}

// Intersect returns the times that are in both periods.
func (p Period) Intersect(other Period) Period {
	return Period{max(p.From, other.From), min(p.To, other.To)}
}

// AppendTo appends the period.
func (p Period) AppendTo(dst []byte) []byte { return AppendTime(AppendTime(dst, p.From), p.To) }

// Period reads what Period.AppendTo wrote.
func (r *Reader) Period() Period { return Period{r.Time(), r.Time()} }

// Basis names the state in which a tool found a shard's ledger. A shard takes a command that was planned on a basis
// only while it can tell which updates it has taken since.
type Basis struct {
	Revision uint64 // counts the changes of history that left no IDs behind
	NextID   uint64 // the position in the shard's log of IDs
}

func (b Basis) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, b.Revision), b.NextID)
}

func (r *Reader) basis() Basis { return Basis{r.Uvarint(), r.Uvarint()} }

// Ledger is what a shard knows of the history that it has taken.
type Ledger struct {
	Basis
	Version    uint32 // of the schema
	Now        int64
	Settled    int64 // no live event from before this time can still be saved
	ErasedUpTo int64 // no later update is for an erased entity
	// DroppedUpTo is the time of the newest update of an entity type that was dropped, and whose spans are gone.
	DroppedUpTo int64
	Spans       map[schema.EntityID][]Span
	// Lacking has the objects whose windows are incomplete if they start before a time.
	Lacking    map[ObjectRef]int64
	Losses     []Loss
	LastRepair Inexact
	// Revisions counts the commands of imports, repairs and erasures.
	Revisions          uint64
	RevisedSinceBackup bool
}

// Inexact counts the times that a repair has left a value in doubt.
type Inexact struct {
	CutBuckets uint64 // the period's edge runs through a bucket that may hold other events
	Displaced  uint64 // a set or a sequence had given up something from outside the period for an event within it
}

// Add adds another's counts.
func (i *Inexact) Add(other Inexact) {
	i.CutBuckets += other.CutBuckets
	i.Displaced += other.Displaced
}

// Loss is a period of which a shard may have the wrong events, until a repair has covered it.
type Loss struct {
	Period
	Gap Gap
}

// AppendTo appends the answer to InspectLedger.
func (l *Ledger) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(l.appendTo(dst), uint64(l.Version))
	dst = AppendTime(AppendTime(AppendTime(AppendTime(dst, l.Now), l.Settled), l.ErasedUpTo), l.DroppedUpTo)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, l.LastRepair.CutBuckets), l.LastRepair.Displaced)
	dst = appendBool(binary.AppendUvarint(dst, l.Revisions), l.RevisedSinceBackup)
	dst = binary.AppendUvarint(dst, uint64(len(l.Spans)))
	for entity, spans := range l.Spans {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(entity)), uint64(len(spans)))
		for i := range spans {
			dst = spans[i].AppendTo(dst)
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(l.Lacking)))
	for object, before := range l.Lacking {
		dst = AppendTime(object.appendTo(dst), before)
	}
	for _, loss := range l.Losses {
		dst = append(loss.AppendTo(dst), byte(loss.Gap))
	}
	return dst
}

// ParseLedger parses the answer to InspectLedger.
func ParseLedger(answer []byte) (*Ledger, error) {
	r := NewReader(answer)
	l := &Ledger{Basis: r.basis(), Version: uint32(r.Int(maxVersion)), Now: r.Time(), Settled: r.Time(), ErasedUpTo: r.Time(), DroppedUpTo: r.Time()}
	l.LastRepair = Inexact{r.Uvarint(), r.Uvarint()}
	l.Revisions, l.RevisedSinceBackup = r.Uvarint(), r.Int(1) == 1
	l.Spans, l.Lacking = map[schema.EntityID][]Span{}, map[ObjectRef]int64{}
	for range r.Int(schema.MaxEntities) {
		entity := schema.EntityID(r.Int(math.MaxUint16))
		for range r.Int(len(answer)) {
			l.Spans[entity] = append(l.Spans[entity], r.Span())
		}
	}
	for range r.Int(len(answer)) {
		object := r.objectRef()
		l.Lacking[object] = r.Time()
	}
	for r.More() {
		l.Losses = append(l.Losses, Loss{r.Period(), Gap(r.Byte())})
	}
	if !r.Done() {
		return nil, ErrMalformed
	}
	return l, nil
}

// LastChange is what a shard had applied when its schema last changed.
type LastChange struct {
	// Recent has, by entity type, the sum of the spans that late events could still enter. It is empty if the shard
	// doesn't know.
	Recent map[schema.EntityID]Span
	// SavedSince says of each inspected update whether the shard remembers saving it after the change.
	SavedSince []bool
	// With HasLateIDs, an update within Recent was saved after the change only if LateIDs may have its ID, as IdentityOf gives that.
	HasLateIDs bool
	LateIDs    bloom.Filter
}

// WithLateIDs is the Cursor of an InspectLastChange that asks for LateIDs. Its Batch must be empty.
const WithLateIDs = "late"

// AppendTo appends the answer to InspectLastChange.
func (c *LastChange) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(c.Recent)))
	for entity, span := range c.Recent {
		dst = span.AppendTo(binary.AppendUvarint(dst, uint64(entity)))
	}
	for _, saved := range c.SavedSince {
		dst = appendBool(dst, saved)
	}
	if c.HasLateIDs {
		dst = AppendBytes(dst, c.LateIDs)
	}
	return dst
}

// ParseLastChange parses the answer to InspectLastChange about a number of updates.
func ParseLastChange(answer []byte, updates int) (*LastChange, error) {
	r := NewReader(answer)
	c := &LastChange{Recent: map[schema.EntityID]Span{}}
	for range r.Int(schema.MaxEntities) {
		entity := schema.EntityID(r.Int(math.MaxUint16))
		c.Recent[entity] = r.Span()
	}
	for range updates {
		c.SavedSince = append(c.SavedSince, r.Int(1) == 1)
	}
	if c.HasLateIDs = r.More(); c.HasLateIDs {
		c.LateIDs = r.Bytes()
	}
	if !r.Done() || !c.LateIDs.Valid() {
		return nil, ErrMalformed
	}
	return c, nil
}
