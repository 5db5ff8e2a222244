package engine

import (
	"math"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/wire/codec"
)

// ledger records at which event times a shard has saved updates of one entity type, and outlasts their IDs. A shard saves
// an old event only if it has forgotten no ID of that event's time, if the sender has compared its files with the ledger,
// or if the sender states that the event is new.
//
// Updates are summed up in spans, of a minute at first. At maxSpans, neighbours are merged so that a span's length
// stays in proportion to its age. A merged span also covers the time between its parts, so merging can only make the
// shard refuse more.
type ledger struct {
	spans []ledgerSpan // in order of time, and apart
	// alone is set while a repair runs: the repair's period, and as much around it as holds no update.
	alone codec.Period
	// startID is where the ID log stood when the entity type was added. Earlier IDs are of a type that was dropped.
	startID uint64
}

type ledgerSpan struct {
	codec.Span
	// firstID is one more than the position in the ID log of the span's oldest ID, or 0 if some update left no ID.
	firstID uint64
	// writer is 0 for live events, or else names an import. Keeping them apart lets a file find just its own events.
	writer uint32
}

const (
	maxSpans   = 256
	spanMillis = 60_000
)

// forgot reports whether the shard may have saved an update at a time, and no longer has its ID.
func (st *store) forgot(entity int, time int64) bool {
	s := st.ledgers[entity].find(time)
	return s != nil && s.firstID <= st.ids.Head
}

// search returns the index of the first span that doesn't end before a time. It gallops back from the newest, since a
// late event is a few minutes old at most, and each span that it looks at is a cache miss.
func (l *ledger) search(time int64) int {
	low, high := len(l.spans)-1, len(l.spans)
	for step := 1; low >= 0 && l.spans[low].Last >= time; step *= 2 {
		low, high = low-step, low
	}
	low = max(low+1, 0)
	return low + sort.Search(high-low, func(i int) bool { return l.spans[low+i].Last >= time })
}

// find returns the span that holds a time, or nil.
func (l *ledger) find(time int64) *ledgerSpan {
	if n := len(l.spans); n == 0 || time > l.spans[n-1].Last {
		return nil
	}
	if s := &l.spans[l.search(time)]; s.First <= time {
		return s
	}
	return nil
}

// overlaps reports whether any span reaches into a period.
func (l *ledger) overlaps(p codec.Period) bool {
	i := l.search(p.From)
	return !p.Empty() && i < len(l.spans) && l.spans[i].First < p.To
}

// addToLedger adds an update to its ledger. remembered says whether its ID has just been added to the ID log.
func (st *store) addToLedger(u *update, writer uint32, remembered bool) {
	s := st.spanFor(u, writer)
	s.Add(u.event, u.id.Fingerprint, u.time)
	if !remembered {
		s.firstID, st.streams.unremembered = 0, max(st.streams.unremembered, u.time)
	} else if s.firstID > st.ids.Tail {
		s.firstID = st.ids.Tail
	}
}

// claim extends the ledger to an update's time without counting the update, because a fill gives it to only some objects.
func (st *store) claim(u *update, writer uint32) {
	st.spanFor(u, writer).firstID = 0
	if !st.streaming || u.time < st.settled(st.stamp) { // otherwise the filled objects remember its ID until the streams have passed it
		st.streams.unremembered = max(st.streams.unremembered, u.time)
	}
}

// spanFor is called for each update that is saved. It returns the span for its time, which it makes or extends if need be.
func (st *store) spanFor(u *update, writer uint32) *ledgerSpan {
	l, time := &st.ledgers[u.entity], u.time
	if time > st.stamp {
		st.ahead.add(u.id.Low^u.event, time, st.stamp) // what binds the ID to the key
	}
	if st.repair.active {
		l.narrow(st.repair.period, time)
	}
	if len(l.spans) == maxSpans {
		st.mergeSpans(l)
	}
	if n := len(l.spans); n > 0 && time >= l.spans[n-1].First {
		if s := &l.spans[n-1]; time <= s.Last || (s.writer == writer && st.adjoin(s.Last, time)) {
			s.Last = max(s.Last, time)
			return s
		}
	}
	return st.placeInLedger(l, time, writer)
}

// placeInLedger is spanFor for a time that doesn't belong in the newest span.
func (st *store) placeInLedger(l *ledger, time int64, writer uint32) *ledgerSpan {
	i := l.search(time)
	switch {
	case i < len(l.spans) && l.spans[i].First <= time:
	case i > 0 && l.spans[i-1].writer == writer && st.adjoin(l.spans[i-1].Last, time):
		i--
		l.spans[i].Last = time
	case i < len(l.spans) && l.spans[i].writer == writer && st.adjoin(time, l.spans[i].First):
		l.spans[i].First = time
	default:
		l.spans = slices.Insert(l.spans, i, ledgerSpan{codec.Span{First: time, Last: time}, math.MaxUint64, writer})
	}
	return &l.spans[i]
}

// adjoin reports whether two times, in order, may share a span before any merging.
func (st *store) adjoin(earlier, later int64) bool {
	return uint64(earlier)/spanMillis == uint64(later)/spanMillis && !st.separates(earlier, later)
}

// separates reports whether two times, in order, lie on either side of the last schema change, or of an edge of the
// running repair. No span may cross those, since a fill or a repair compares only one side with its files.
func (st *store) separates(earlier, later int64) bool {
	between := codec.Period{From: earlier + 1, To: later + 1}
	r := &st.repair
	crossesRepair := r.active && (between.Contains(r.period.From) || between.Contains(r.period.To))
	return crossesRepair || between.Contains(st.changedAt)
}

// mergeSpans makes room in a full ledger, by joining the neighbours that make the shortest spans for their age. It joins
// many at once, so that an import of sparse history doesn't pay for a pass at each span.
func (st *store) mergeSpans(l *ledger) {
	var costs [maxSpans - 1]float64
	for i := range costs {
		first, second := &l.spans[i], &l.spans[i+1]
		costs[i] = float64(second.Last-first.First) / float64(max(st.stamp-second.Last, 0)+spanMillis)
		if st.separates(first.Last, second.First) {
			costs[i] = math.Inf(1)
		} else if first.writer != second.writer {
			costs[i] = maxSpans * (costs[i] + 1.0/maxSpans) // as a last resort
		}
	}
	sorted := costs
	slices.Sort(sorted[:])
	kept := l.spans[:0]
	for i := 0; i < maxSpans; i++ {
		s := l.spans[i]
		if i < len(costs) && costs[i] <= sorted[maxSpans/4] {
			i++
			next := &l.spans[i]
			s.Merge(next.Tally)
			s.Last, s.writer, s.firstID = next.Last, next.writer, min(s.firstID, next.firstID)
			s.Unverifiable = s.Unverifiable || next.Unverifiable
		}
		kept = append(kept, s)
	}
	l.spans = kept
}

// beginRepair marks the spans that a repair will change in part as unverifiable. A repair of all entities enters the
// period's events anew, so the spans within the period are dropped.
func (l *ledger) beginRepair(p codec.Period, allEntities bool) {
	l.alone = l.around(p)
	l.spans = slices.DeleteFunc(l.spans, func(s ledgerSpan) bool { return allEntities && p.Covers(s.period()) })
	for i := range l.spans {
		if s := &l.spans[i]; p.Overlaps(s.period()) {
			s.Unverifiable, s.firstID = true, 0
		}
	}
}

// around widens a period on both sides, up to the nearest times at which the shard may have an update.
func (l *ledger) around(p codec.Period) codec.Period {
	wide := codec.Period{To: math.MaxInt64}
	for i := range l.spans {
		s := &l.spans[i]
		if s.First < p.From {
			wide.From = min(s.Last+1, p.From)
		}
		if s.Last >= p.To {
			wide.To = min(wide.To, max(s.First, p.To))
		}
	}
	return wide
}

// narrow shrinks alone to exclude an update outside the repair's period.
func (l *ledger) narrow(p codec.Period, time int64) {
	if time < p.From {
		l.alone.From = max(l.alone.From, time+1)
	} else if time >= p.To {
		l.alone.To = min(l.alone.To, time)
	}
}

func (s *ledgerSpan) period() codec.Period { return codec.Period{From: s.First, To: s.Last + 1} }

func (l *ledger) appendTo(dst []byte) []byte {
	dst = appendUvarints(dst, uint64(l.alone.From), uint64(l.alone.To), l.startID, uint64(len(l.spans)))
	for i := range l.spans {
		dst = appendUvarints(l.spans[i].AppendTo(dst), l.spans[i].firstID, uint64(l.spans[i].writer))
	}
	return dst
}

func (l *ledger) read(r *codec.Reader) {
	l.alone = codec.Period{From: int64(r.Int(math.MaxInt64)), To: int64(r.Int(math.MaxInt64))}
	l.startID = r.Uvarint()
	l.spans = make([]ledgerSpan, r.Int(maxSpans))
	for i := range l.spans {
		l.spans[i] = ledgerSpan{r.Span(), r.Uvarint(), uint32(r.Uvarint())}
		if i > 0 && l.spans[i].First <= l.spans[i-1].Last {
			r.Fail()
		}
	}
}
