package backfill

import (
	"context"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// moved.go finds corrected times by checksums and by the events that the cluster still names. A few rows by themselves can escape both,
// and then look just like new events. So a small import of which the cluster recognises no row is refused if a row's entity has events
// that the cluster can no longer name. A larger one is taken for the export of a period of its own.

// isSmall reports whether the files have no more updates than a note names. Such imports never cause one another's refusal.
func (j *Job) isSmall() bool {
	updates := 0
	for shard := range j.spool.shards {
		updates += j.spool.shards[shard].count
	}
	return updates <= sampleSize
}

// findUnnamedPast returns the period in which the entity of some new update has events that the shard can't tell from it, or an empty one.
func (s *shard) findUnnamedPast(ctx context.Context, book *notebook, ledger *codec.Ledger, sparse codec.NamedEvents, sorted []update, verdicts []verdict) (past codec.Period, err error) {
	byType := map[schema.EntityID]codec.Period{}
	for i := range sorted {
		if verdicts[i] != isNew {
			continue
		}
		key := sorted[i].key()
		entity := codec.EntityOf(key)
		unnamed, isKnown := byType[entity]
		if !isKnown {
			horizon := s.job.horizons()[entity]
			spans := slices.DeleteFunc(slices.Clone(ledger.Spans[entity]), func(span codec.Span) bool { return span.Last < horizon || book.namesAll(span, sparse) })
			if unnamed, err = s.forgottenAmong(ctx, spans, &sorted[i]); err != nil {
				return past, err
			}
			byType[entity] = unnamed
		}
		if unnamed.Empty() || past.Covers(unnamed) {
			continue
		}
		err = s.list(ctx, codec.Inspection{Kind: codec.InspectContents, Period: unnamed, Key: key}, func(codec.Part) error { return errHasEvents })
		if errors.Is(err, errHasEvents) {
			past = past.Hull(unnamed)
		} else if err != nil {
			return past, err
		}
	}
	return past, nil
}

// errHasEvents ends a listing at its first part.
var errHasEvents = errors.New("the entity has events in the period")

// namesAll reports whether moved.go would find each event of a span at another time: by the span's own checksum, among the shard's
// sparse events, or in a note that has all its job's events.
func (b *notebook) namesAll(span codec.Span, sparse codec.NamedEvents) bool {
	var live, imported uint64
	for _, event := range sparse {
		if span.Period().Contains(event.Time) {
			live++
		}
	}
	for _, event := range b.known {
		if span.Period().Contains(event.time) && uint64(len(event.note.sample)) == event.note.content.Count {
			imported++
		}
	}
	return !span.Unverifiable && span.Count <= max(1, min(live, codec.SparseSpanEvents)+imported)
}

// forgottenAmong returns the period of those spans whose IDs the shard has forgotten. It asks as if an update of their type lay in each.
func (s *shard) forgottenAmong(ctx context.Context, spans []codec.Span, u *update) (forgotten codec.Period, _ error) {
	for spans := range slices.Chunk(spans, codec.MaxInspectedUpdates) {
		probes := make([]update, len(spans))
		for n, span := range spans {
			probes[n] = u.probeAt(span.First)
		}
		outcomes, err := s.tryBy(ctx, codec.InspectUnmatched, probes)
		if err != nil {
			return forgotten, err
		}
		for n, outcome := range outcomes {
			if outcome == codec.Forgotten {
				forgotten = forgotten.Hull(spans[n].Period())
			}
		}
	}
	return forgotten, nil
}

func (j *Job) refuseLoneRows(past codec.Period) error {
	return j.refuseImport(past, "the cluster recognises none of these few rows, and their entities have events from %s to %s whose IDs it no longer has, "+
		"so it can't tell new rows from corrected times. If it has none of these events, give --disjoint. "+
		"If their times were corrected, run a repair with files that hold all the true events of its period. "+
		"It may be shorter than this one, if it covers both the old and the new times:",
		formatTime(past.From), formatTime(past.To-1))
}
