package backfill

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A repair goes by times alone. If its files give events other times than the cluster has, as a row's creation differs from its commit, then an
// event may lie inside the period by one time and outside by the other. It would count twice, or not at all. The shards have forgotten
// its ID by then, so this file compares the files with the ledger at the period's two edges.

// edgeMillis is how far from an edge the comparison goes. A sender's times differ from the true ones by less, or its events would be late.
var edgeMillis = api.MaxLateness.Milliseconds()

// findCrossings extends book.moved and preview.crossed by what a shard has saved beyond the period, and the files may have within it.
func (r *repair) findCrossings(ctx context.Context, s *shard, book *notebook, sorted []update) error {
	named, err := s.sparseEvents(ctx)
	if err != nil {
		return err
	}
	p := r.period
	r.findMovedAmongSparse(book, slices.DeleteFunc(named, func(e codec.NamedEvent) bool { return p.Contains(e.Time) }), sorted)
	horizons := r.horizons()
	for entity, spans := range r.ledgers[s.number].Spans {
		findMovedEvents(book, entity, slices.DeleteFunc(slices.Clone(spans), func(s codec.Span) bool {
			return s.Unverifiable || s.SharedSince != 0 || s.Last < horizons[entity] || s.Period().Overlaps(p)
		}), sorted)
	}
	if r.keys != nil { // the spans have other entities' events too
		return nil
	}
	for entity, spans := range r.ledgers[s.number].Spans {
		for _, e := range []edge{
			{inside: codec.Period{From: p.From, To: p.From + edgeMillis}, outside: codec.Period{From: max(p.From-edgeMillis, 0), To: p.From}},
			{inside: codec.Period{From: p.To - edgeMillis, To: p.To}, outside: codec.Period{From: p.To, To: p.To + edgeMillis}},
		} {
			e.inside = e.inside.Intersect(p)
			if e.inside.Hull(e.outside).To <= horizons[entity] || !slices.ContainsFunc(spans, func(s codec.Span) bool { return s.Period().Overlaps(e.outside) }) {
				continue
			}
			if e.gather(p, spans, entity, sorted); e.mayBeCrossed(p) {
				r.preview.mu.Lock()
				r.preview.crossed = r.preview.crossed.Hull(e.outside)
				r.preview.mu.Unlock()
			}
		}
	}
	return nil
}

// edge compares one entity type's events on one shard with the files, at a period's start or end.
type edge struct {
	inside, outside codec.Period
	spans           []codec.Span // that reach inside, and the period's next ones up to edgeSpans
	rows            []update     // in and near those spans, in order of time
}

// edgeSpans is how many spans the comparison takes at least. Old ones are hours long, so few of them lie near an edge.
const edgeSpans = 6

func (e *edge) gather(repaired codec.Period, spans []codec.Span, entity schema.EntityID, sorted []update) {
	near, spans := e.inside, slices.Clone(spans)
	if e.outside.From >= repaired.To {
		slices.Reverse(spans)
	}
	for _, span := range spans {
		if p := span.Period(); p.Overlaps(e.inside) || p.Overlaps(repaired) && len(e.spans) < edgeSpans {
			e.spans, near = append(e.spans, span), near.Hull(p)
		}
	}
	for _, u := range updatesIn(sorted, codec.Period{From: near.From - edgeMillis, To: near.To + edgeMillis}.Intersect(repaired)) {
		if codec.EntityOf(u.key()) == entity {
			e.rows = append(e.rows, u)
		}
	}
}

func updatesIn(sorted []update, p codec.Period) []update {
	search := func(time int64) int {
		return sort.Search(len(sorted), func(i int) bool { return sorted[i].time >= time })
	}
	return sorted[search(p.From):search(max(p.From, p.To))]
}

func tallyOf(updates []update) (tally codec.Tally) {
	for i := range updates {
		updates[i].addTo(&tally)
	}
	return tally
}

// mayBeCrossed reports whether the files have the events inside at other times than the shard. That is harmless if they have just the same
// events there, as when their times are cut to whole seconds. Events that the files merely lack or add are the repair's purpose.
func (e *edge) mayBeCrossed(repaired codec.Period) bool {
	if len(updatesIn(e.rows, e.inside)) == 0 || e.hasSameEvents(e.inside) || e.hasSameEvents(repaired) {
		return false
	}
	e.spans = slices.DeleteFunc(e.spans, func(s codec.Span) bool { return s.Unverifiable || s.SharedSince != 0 || s.Count == 0 })
	return slices.ContainsFunc(e.spans, e.hasAtOtherTimes) || e.sharesNoTimes(repaired) && !e.isCutToSeconds(repaired)
}

// isCutToSeconds is for files whose times match no span's. It reports whether each span within the period has rows in the seconds of its
// first and last event, and none too few.
func (e *edge) isCutToSeconds(repaired codec.Period) bool {
	spans := slices.DeleteFunc(slices.Clone(e.spans), func(s codec.Span) bool { return !repaired.Covers(s.Period()) })
	return len(spans) > 0 && !slices.ContainsFunc(spans, func(s codec.Span) bool {
		rows := updatesIn(e.rows, codec.Period{From: cutToSecond(s.First), To: s.Last + 1})
		return uint64(len(rows)) < s.Count || !fillInSeconds(rows, s)
	})
}

func cutToSecond(time int64) int64 { return time - time%1000 }

// fillInSeconds reports whether some rows have whole seconds as times, from that of a span's first event to that of its last.
func fillInSeconds(rows []update, span codec.Span) bool {
	return rows[0].time == cutToSecond(span.First) && rows[len(rows)-1].time == cutToSecond(span.Last) &&
		!slices.ContainsFunc(rows, func(u update) bool { return u.time != cutToSecond(u.time) })
}

// hasSameEvents reports whether the rows from the edge on are just the events of the spans that reach into a period.
func (e *edge) hasSameEvents(p codec.Period) bool {
	var saved codec.Tally
	compared := e.inside
	for _, span := range e.spans {
		if span.Period().Overlaps(p) {
			saved.Merge(span.Tally)
			compared = compared.Hull(span.Period().Widen(codec.SplitUnit))
		}
	}
	inFiles := tallyOf(updatesIn(e.rows, compared))
	return inFiles.Count == saved.Count && inFiles.Content == saved.Content
}

// hasAtOtherTimes reports whether some consecutive rows are a span's events, with other times. That needs them to have kept their order.
func (e *edge) hasAtOtherTimes(span codec.Span) bool {
	count := int(span.Count)
	if own := tallyOf(updatesIn(e.rows, span.Period())); own == span.Tally || count > len(e.rows) {
		return false
	}
	content := tallyOf(e.rows[:count-1]).Content
	for first := 0; first+count <= len(e.rows); first++ {
		run := e.rows[first:][:count]
		if content += tallyOf(run[count-1:]).Content; content == span.Content && tallyOf(run).Identity != span.Identity && !fillInSeconds(run, span) {
			return true
		}
		content -= tallyOf(run[:1]).Content
	}
	return false
}

// sharesNoTimes is for busy traffic, whose overlapping transactions change the events' order. It reports whether the files have about as many
// rows as the spans have events, though no span matches, and the times of the spans' first and last events are hardly more often in the files than chance has it.
func (e *edge) sharesNoTimes(repaired codec.Period) bool {
	const fewestEvents = 50
	var saved, inFiles, millis, ends, found float64
	for _, span := range e.spans {
		rows := updatesIn(e.rows, span.Period())
		for _, time := range slices.Compact([]int64{span.First, span.Last}) {
			if repaired.Contains(time) {
				ends, found = ends+1, found+float64(min(len(updatesIn(rows, codec.Period{From: time, To: time + 1})), 1))
			}
		}
		within := span.Period().Intersect(repaired)
		share := float64(within.To-within.From) / float64(span.Last+1-span.First)
		saved, inFiles, millis = saved+share*float64(span.Count), inFiles+float64(len(rows)), millis+float64(within.To-within.From)
		if tallyOf(rows).Identity == span.Identity {
			return false
		}
	}
	// Files that only add events have every span's ends, and more rows.
	onlyAdds := found == ends && !slices.ContainsFunc(e.spans, func(s codec.Span) bool {
		return repaired.Covers(s.Period()) && uint64(len(updatesIn(e.rows, s.Period()))) <= s.Count
	})
	// Of four ends none may be found beyond chance, and of any further ones a quarter.
	return saved >= fewestEvents && math.Abs(inFiles-saved) <= saved/10 && found <= ends*inFiles/millis+(ends-4)/4 && !onlyAdds
}

const adviseOneTime = "If a stream or a service gives its events another time than the files have, such as that of their commit, first have it send the files' time, " +
	"as with --rename after.created_at=time. The repair must then begin before its first event, and end over 5 minutes after that change."

func (r *repair) refuseCrossed() *Refusal {
	return r.refuseForRepair(r.period.Hull(r.preview.crossed), "near an end of the period, the files give events other times than the cluster has saved, so one "+
		"that lies on both sides of that end would count twice, or be lost. If none does, give --force. %s Otherwise run a repair %s",
		adviseOneTime, withAllEvents)
}
