package backfill

import (
	"context"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A row whose time was rounded, shifted or corrected lies outside its event's span, and looks new. But a tally's Content
// doesn't depend on times, and differs from one event ID to the next. So this file finds the spans, and the earlier
// imports, whose events the files have at other times.

const (
	// Time zones differ by multiples of zoneStep, and from UTC by at most maxZoneOffset.
	zoneStep      = 15 * 60_000
	maxZoneOffset = 14 * 60 * 60_000
	// roundingMillis is how far a database moves a time that it keeps in milliseconds. SQL Server's steps are the largest.
	roundingMillis = 3
)

// findMoved extends book.moved by the unexpired spans that the files don't match, and whose events they have at other times.
func (j *Job) findMoved(book *notebook, ledger *codec.Ledger, sorted []update) {
	horizons := j.horizons()
	for entity, overlaps := range j.findOverlaps(ledger, sorted) {
		var unmatched []codec.Span
		for _, o := range overlaps {
			if !o.Unverifiable && o.Last >= horizons[entity] && uint64(len(o.indexes)) < o.Count {
				unmatched = append(unmatched, o.Span)
			}
		}
		if len(unmatched) > 0 {
			findMovedEvents(book, entity, unmatched, sorted)
			j.findShiftedSpans(book, entity, unmatched, sorted)
		}
	}
}

// sparseEvents returns the live and streamed events that the shard still names.
func (s *shard) sparseEvents(ctx context.Context) (codec.NamedEvents, error) {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectSparseEvents})
	r := codec.NewReader(answer)
	r.Byte()
	events := r.NamedEvents()
	if err == nil && !r.Done() {
		err = codec.ErrMalformed
	}
	return events, err
}

// findMovedAmongSparse extends book.moved by the unexpired events that a shard still names, and that the files have at other times.
func (j *Job) findMovedAmongSparse(book *notebook, sparse codec.NamedEvents, sorted []update) {
	times := map[uint64][]int64{}
	for _, named := range sparse {
		times[named.Name] = append(times[named.Name], named.Time)
	}
	horizons := j.horizons()
	for i := 0; i < len(sorted) && len(times) > 0; i++ {
		key, body, time := codec.SplitUpdate(sorted[i].data)
		saved := times[codec.EventName(codec.IdentityOf(body))]
		if len(saved) == 0 || slices.Contains(saved, time) {
			continue
		}
		if earlier := slices.Max(saved); earlier >= horizons[codec.EntityOf(key)] {
			book.noteMoved(codec.Period{From: earlier, To: earlier + 1}, earlier, time)
		}
	}
}

// findMovedEvents finds the spans of one event, wherever the files have that.
func findMovedEvents(book *notebook, entity schema.EntityID, spans []codec.Span, sorted []update) {
	single := map[uint32]codec.Span{}
	for _, span := range spans {
		if span.Count == 1 {
			single[span.Content] = span
		}
	}
	for i := 0; i < len(sorted) && len(single) > 0; i++ {
		_, body, time := codec.SplitUpdate(sorted[i].data)
		_, fingerprint := codec.IdentityOf(body)
		if span, found := single[fingerprint]; found && codec.EntityOf(sorted[i].key()) == entity && hasIdentity(span, sorted[i:i+1], time-span.First) {
			book.noteMoved(span.Period(), span.First, time)
		}
	}
}

// findShiftedSpans finds the spans whose events the files all have with rounded times, or in another time zone.
func (j *Job) findShiftedSpans(book *notebook, entity schema.EntityID, spans []codec.Span, sorted []update) {
	var own []update
	contents := []uint32{0} // of the updates before each
	for _, u := range sorted {
		if codec.EntityOf(u.key()) == entity {
			tally := codec.Tally{Content: contents[len(own)]}
			u.addTo(&tally)
			own, contents = append(own, u), append(contents, tally.Content)
		}
	}
	search := func(time int64) int { return sort.Search(len(own), func(i int) bool { return own[i].time >= time }) }
	for _, span := range spans {
		rounded := j.rows.precision.rounded(span)
		for shift := int64(-maxZoneOffset); shift <= maxZoneOffset; shift += zoneStep {
			for _, slack := range []int64{0, roundingMillis} {
				first, end := search(rounded.From+shift-slack), search(rounded.To+shift+slack)
				if uint64(end-first) != span.Count {
					continue
				}
				// An export that lacks a column has another Content.
				sameEnds := own[first].time == span.First+shift && own[end-1].time == span.Last+shift
				if contents[end]-contents[first] == span.Content || sameEnds && hasIdentity(span, own[first:end], shift) {
					book.noteMoved(span.Period(), span.First, own[first].time)
				}
			}
		}
	}
}

// hasIdentity reports whether some updates have the IDs of a span's events, at times that are later by shift.
func hasIdentity(span codec.Span, updates []update, shift int64) bool {
	var tally codec.Tally
	for _, u := range updates {
		u.time -= shift
		u.addTo(&tally)
	}
	return tally.Identity == span.Identity
}

// compareTimes extends moved if some rows, of which this is the tally, are an earlier import's events with other times.
func (b *notebook) compareTimes(n *note, rows codec.Tally) {
	if rows.Count == n.content.Count && rows.Content == n.content.Content && rows.Identity != n.content.Identity {
		b.retimed = b.retimed.Hull(n.period)
	}
}

// findLaterRetries extends book.retimed if a shard has some of a repair's events outside its period, as when a lost event was sent
// again with a later time. It then remembers more of the files' IDs than the period's spans have room for.
func (r *repair) findLaterRetries(ctx context.Context, s *shard, book *notebook, sorted []update) error {
	ledger := r.ledgers[s.number]
	room, matched := map[schema.EntityID]int{}, make([]bool, len(sorted))
	for entity, overlaps := range r.findOverlaps(ledger, sorted) {
		for _, o := range overlaps {
			switch {
			case o.Unverifiable || o.sameEvents() && uint64(len(o.indexes)) == o.Count:
				for _, i := range o.indexes {
					matched[i] = true
				}
			case o.Period().Overlaps(r.period) && (o.SharedSince == 0 || o.sameEvents()):
				room[entity] += int(o.Count)
			}
		}
	}
	sharedRoom := r.shared.roomIn(s.number, r.period)
	var others []update
	for i, u := range sorted {
		// A repair leaves the IDs of the events that it removes, and so does the drop of a type that has since come back.
		mayBeDropped := u.time <= ledger.DroppedUpTo && r.codec.Schema().EntityByID(codec.EntityOf(u.key())).AddedIn > 1
		if !matched[i] && !book.hasRepairAt(u.time) && !mayBeDropped {
			others = append(others, u)
		}
	}
	for asked := range slices.Chunk(others, codec.MaxInspectedUpdates) {
		outcomes, err := s.try(ctx, asked)
		if err != nil {
			return err
		}
		for i, outcome := range outcomes {
			if outcome != codec.Duplicate && outcome != codec.IDConflict {
				continue
			}
			entity := codec.EntityOf(asked[i].key())
			if room[entity]--; room[entity] < 0 && r.shared.addToFamily(s.number, entity, 1) > sharedRoom[entity] {
				book.mu.Lock()
				defer book.mu.Unlock()
				book.retimed = book.retimed.Hull(codec.Period{From: max(r.period.From-r.codec.Schema().RememberIDs, 0), To: allHistory(r.ledgers).To})
				return nil
			}
		}
	}
	return nil
}

func (b *notebook) hasRepairAt(time int64) bool {
	return slices.ContainsFunc(b.repairs, func(p codec.Period) bool { return p.Contains(time) })
}
