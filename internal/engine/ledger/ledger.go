// Package ledger records at which event times a shard has saved updates, for long after their IDs are forgotten.
package ledger

import (
	"math"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Ledger records at which event times a shard has saved updates of one entity type, and outlasts their IDs. A shard saves
// an old event only if it has forgotten no ID of that event's time, if the sender has compared its files with the ledger,
// or if the sender states that the event is new.
//
// Updates are summed up in spans, of a minute at first. At maxSpans, neighbours are merged so that a span's length
// stays in proportion to its age. A merged span also covers the time between its parts, so merging can only make the
// shard refuse more.
type Ledger struct {
	// The spans are in order of time, and apart. The newest is kept here and not with the older ones, since a cache and TLB
	// miss for it would be most of the ledger's cost.
	newest Span
	count  int
	shared int // how many of them are; see shared.go
	older  []Span
	// Alone is set while a repair runs: the repair's period, and as much around it as holds no update.
	Alone codec.Period
	// StartID is where the ID log stood when the entity type was added. Earlier IDs are of a type that was dropped.
	StartID uint64
	// lastSpan is where SpanFor last ended. An import comes in order of time, so its next update mostly goes there too.
	lastSpan int
}

// HotBytes, at the start of a Ledger, hold all that NewestFor needs.
const HotBytes = 80

// Span sums up the updates of a stretch of event time.
type Span struct {
	codec.Span
	// FirstID is one more than the position in the ID log of the span's oldest ID, or 0 if some update left no ID.
	FirstID uint64
	// writer is 0 for live events, or else names an import. Keeping them apart lets a file find just its own events.
	writer uint32
}

// IsOnlyClaimed reports whether a fill has made the span for events that it doesn't count. A count of others would hide those.
func (s *Span) IsOnlyClaimed() bool {
	return s.Count == 0 && s.FirstID == 0 && s.writer != 0 && s.SharedSince == 0
}

const (
	maxSpans   = 256
	SpanMillis = 60_000
)

// Unverified returns a ledger for contents from before there were ledgers. All time up to now counts as taken.
func Unverified(newest, now int64) (l Ledger) {
	spans := []Span{{Span: codec.Span{Last: newest, Unverifiable: true}}}
	if now > newest { // a fill needs no rows of this part
		spans = append(spans, Span{Span: codec.Span{First: newest + 1, Last: now}})
	}
	l.setSpans(spans)
	return l
}

func (l *Ledger) at(i int) *Span {
	if i == l.count-1 {
		return &l.newest
	}
	return &l.older[i]
}

// spans returns all the spans in one slice, for a change that ends with setSpans.
func (l *Ledger) spans() []Span {
	if l.count == 0 {
		return l.older
	}
	return append(l.older, l.newest)
}

func (l *Ledger) setSpans(spans []Span) {
	l.count, l.shared, l.older = len(spans), 0, spans
	for i := range spans {
		if spans[i].SharedSince != 0 {
			l.shared++
		}
	}
	if l.count > 0 {
		l.older, l.newest = spans[:l.count-1], spans[l.count-1]
	}
}

// All yields the spans in order of time. Those that the shard shares with its siblings are Unverifiable.
func (l *Ledger) All(yield func(codec.Span) bool) {
	l.AllWithShared(func(s codec.Span) bool { return yield(s.Alone()) })
}

// Len returns the number of spans.
func (l *Ledger) Len() int { return l.count }

// First returns the earliest time in the ledger, or math.MaxInt64.
func (l *Ledger) First() int64 {
	if l.count == 0 {
		return math.MaxInt64
	}
	return l.at(0).First
}

// Last returns the latest time in the ledger, or 0.
func (l *Ledger) Last() int64 {
	if l.count == 0 {
		return 0
	}
	return l.at(l.count - 1).Last
}

// HintLate prefetches the spans that a search for a late event visits.
func (l *Ledger) HintLate(hints *arena.Hints) {
	const lateSpans = 7
	for i := max(len(l.older)-lateSpans, 0); i < len(l.older); i++ {
		arena.HintValue(hints, &l.older[i])
	}
}

// search returns the index of the first span that doesn't end before a time. It gallops back from the newest, since a
// late event is a few minutes old at most, and each span that it looks at is a cache miss.
func (l *Ledger) search(time int64) int {
	low, high := l.count-1, l.count
	for step := 1; low >= 0 && l.at(low).Last >= time; step *= 2 {
		low, high = low-step, low
	}
	low = max(low+1, 0)
	return low + sort.Search(high-low, func(i int) bool { return l.at(low+i).Last >= time })
}

// searchAfter is search, but first tries a guess and the span after it.
func (l *Ledger) searchAfter(guess int, time int64) int {
	if guess+1 >= l.count || time < l.at(guess).First || time > l.at(guess+1).Last {
		return l.search(time)
	}
	if time <= l.at(guess).Last {
		return guess
	}
	return guess + 1
}

// Find returns the span that holds a time, or nil.
func (l *Ledger) Find(time int64) *Span {
	if n := l.count; n == 0 || time > l.at(n-1).Last {
		return nil
	}
	if s := l.at(l.search(time)); s.First <= time {
		return s
	}
	return nil
}

// Overlaps reports whether any span reaches into a period.
func (l *Ledger) Overlaps(p codec.Period) bool {
	i := l.search(p.From)
	return !p.Empty() && i < l.count && l.at(i).First < p.To
}

// NoWriter names neither live events nor any import, whose names are odd.
const NoWriter = 2

// OverlapsOthers is Overlaps without the spans of one writer.
func (l *Ledger) OverlapsOthers(p codec.Period, writer uint32) bool {
	if p.Empty() {
		return false
	}
	for i := l.search(p.From); i < l.count && l.at(i).First < p.To; i++ {
		if l.at(i).writer != writer {
			return true
		}
	}
	return false
}

// NewestFor returns the newest span if, outside a repair, SpanFor would choose it and do no more than extend it. That
// holds for nearly every live update. Otherwise it returns nil.
func (l *Ledger) NewestFor(time int64, writer uint32, schemaChange int64) *Span {
	if s := &l.newest; l.count > 0 && !l.isFull() {
		if startsInMinute := uint64(time-s.First) <= uint64(time)%SpanMillis; startsInMinute && s.writer == writer && s.Last >= schemaChange {
			return s
		}
	}
	return nil
}

// SpanFor returns the span for a time, which it makes or extends if need be. writer is 0 for a live update, or else
// names an import.
func (l *Ledger) SpanFor(time int64, writer uint32, now int64, edges Edges) *Span {
	if l.isFull() {
		l.merge(now, edges)
	}
	i := l.searchAfter(l.lastSpan, time)
	switch {
	case i < l.count && l.at(i).First <= time:
	case i > 0 && l.at(i-1).writer == writer && edges.adjoin(l.at(i-1).Last, time):
		i--
		l.at(i).Last = time
	case i < l.count && l.at(i).writer == writer && edges.adjoin(time, l.at(i).First):
		l.at(i).First = time
	default:
		l.setSpans(slices.Insert(l.spans(), i, Span{codec.Span{First: time, Last: time}, math.MaxUint64, writer}))
	}
	l.lastSpan = i
	return l.at(i)
}

// Edges are the times that no span may cross, since a fill or a repair compares only one side of them with its files.
type Edges struct {
	SchemaChange int64
	Repair       codec.Period // of the running one, or zero
	// KeepsClaims makes a span Unverifiable if it merges one that IsOnlyClaimed with one that isn't.
	KeepsClaims bool
}

// adjoin reports whether two times, in order, may share a span before any merging.
func (e Edges) adjoin(earlier, later int64) bool {
	return uint64(earlier)/SpanMillis == uint64(later)/SpanMillis && !e.separate(earlier, later)
}

// separate reports whether two times, in order, lie on either side of an edge.
func (e Edges) separate(earlier, later int64) bool {
	between := codec.Period{From: earlier + 1, To: later + 1}
	crossesRepair := between.Contains(e.Repair.From) || between.Contains(e.Repair.To)
	return crossesRepair || between.Contains(e.SchemaChange)
}

// merge makes room in a full ledger, by joining the neighbours that make the shortest spans for their age. It joins
// many at once, so that an import of sparse history doesn't pay for a pass at each span.
func (l *Ledger) merge(now int64, edges Edges) {
	spans := l.spans()
	costs := make([]float64, len(spans)-1)
	for i := range costs {
		first, second := &spans[i], &spans[i+1]
		costs[i] = float64(second.Last-first.First) / float64(max(now-second.Last, 0)+SpanMillis)
		if edges.separate(first.Last, second.First) {
			costs[i] = math.Inf(1)
		} else if first.SharedSince != 0 || second.SharedSince != 0 {
			costs[i] = 1e100 * (costs[i] + 1) // only if imports have filled the holes between them, since it costs them their tallies
		} else if first.writer != second.writer {
			costs[i] = maxSpans * (costs[i] + 1.0/maxSpans) // as a last resort
		}
	}
	highestCost := nthSmallest(slices.Clone(costs), maxSpans/4)
	kept := spans[:0]
	for i := 0; i < len(spans); i++ {
		s := spans[i]
		if i < len(costs) && costs[i] <= highestCost {
			i++
			next := &spans[i]
			s.Unverifiable = s.Unverifiable || edges.KeepsClaims && s.IsOnlyClaimed() != next.IsOnlyClaimed()
			s.Merge(next.Tally)
			s.Last = next.Last
			s.writer = next.writer
			s.FirstID = min(s.FirstID, next.FirstID)
			s.Unverifiable, s.SharedSince = s.Alone().Unverifiable || next.Alone().Unverifiable, 0
		}
		kept = append(kept, s)
	}
	l.setSpans(kept)
}

// BeginRepair marks the spans that a repair will change in part as unverifiable. A repair of all entities enters the
// period's events anew, so the spans within the period are dropped.
func (l *Ledger) BeginRepair(p codec.Period, allEntities bool) {
	l.Alone = l.Around(p)
	spans := slices.DeleteFunc(l.spans(), func(s Span) bool { return allEntities && p.Covers(s.Period()) })
	for i := range spans {
		if s := &spans[i]; p.Overlaps(s.Period()) {
			s.Unverifiable, s.FirstID = true, 0
		}
	}
	l.setSpans(spans)
}

// TrimAround cuts a period out of the spans that cross its edges, so that a repair's events get spans of their own, which
// have a count. It follows BeginRepair for all entities.
func (l *Ledger) TrimAround(p codec.Period, now int64, edges Edges) {
	if l.isFull() {
		l.merge(now, edges)
	}
	spans := make([]Span, 0, l.count+1)
	for _, s := range l.spans() {
		if !p.Overlaps(s.Period()) {
			spans = append(spans, s)
			continue
		}
		s.Unverifiable, s.FirstID = true, 0
		for _, rest := range []codec.Period{{From: s.First, To: p.From}, {From: p.To, To: s.Last + 1}} {
			if !rest.Empty() {
				part := s
				part.First, part.Last = rest.From, rest.To-1
				spans = append(spans, part)
			}
		}
	}
	l.setSpans(spans)
}

// Around widens a period on both sides, up to the nearest times at which the shard may have an update.
func (l *Ledger) Around(p codec.Period) codec.Period {
	wide := codec.Period{To: math.MaxInt64}
	for i := range l.count {
		s := l.at(i)
		if s.First < p.From {
			wide.From = min(s.Last+1, p.From)
		}
		if s.Last >= p.To {
			wide.To = min(wide.To, max(s.First, p.To))
		}
	}
	return wide
}

// Narrow shrinks alone to exclude an update outside the repair's period.
func (l *Ledger) Narrow(p codec.Period, time int64) {
	if time < p.From {
		l.Alone.From = max(l.Alone.From, time+1)
	} else if time >= p.To {
		l.Alone.To = min(l.Alone.To, time)
	}
}

// AppendTo appends the ledger as a snapshot holds it.
func (l *Ledger) AppendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(l.Alone.From), uint64(l.Alone.To), l.StartID, uint64(l.count))
	for i := range l.count {
		dst = varint.Append(l.at(i).AppendTo(dst), l.at(i).FirstID, uint64(l.at(i).writer))
	}
	return dst
}

// Read reads what AppendTo wrote.
func (l *Ledger) Read(r *codec.Reader) {
	l.Alone = codec.Period{From: int64(r.Int(math.MaxInt64)), To: int64(r.Int(math.MaxInt64))}
	l.StartID = r.Uvarint()
	spans := make([]Span, r.Int(maxSpans*(1+codec.MaxAncestors)))
	for i := range spans {
		spans[i] = Span{r.Span(), r.Uvarint(), uint32(r.Uvarint())}
		if i > 0 && spans[i].First <= spans[i-1].Last {
			r.Fail()
		}
	}
	l.setSpans(spans)
}
