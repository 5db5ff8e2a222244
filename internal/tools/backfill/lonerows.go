package backfill

import (
	"context"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// moved.go finds corrected times by checksums and by the events that the cluster still names. Rows by themselves can escape both,
// and then look just like new events. So an import of which the cluster recognises no row is refused if its entities have events that
// the cluster can no longer name. For a small import one such entity is enough. A larger one passes as soon as a row is shown to be new.

// unnamedPast is what the shards have found of the entities of an import's new updates.
type unnamedPast struct {
	period   codec.Period // in which some have events that can't be told from those updates
	hasFresh bool         // some update is none of those events
}

func (p *unnamedPast) merge(other unnamedPast) {
	p.period, p.hasFresh = p.period.Hull(other.period), p.hasFresh || other.hasFresh
}

// updates counts those of the files.
func (j *Job) updates() (count int) {
	for shard := range j.spool.shards {
		count += j.spool.shards[shard].count
	}
	return count
}

// isSmall reports whether the files have no more updates than a note names. Such imports never cause one another's refusal.
func (j *Job) isSmall() bool { return j.updates() <= sampleSize }

func (j *Job) mayBeCorrections(past unnamedPast) bool {
	return !past.period.Empty() && (j.isSmall() || !past.hasFresh)
}

// unnamedSpans are those of one entity type on a shard.
type unnamedSpans struct {
	period codec.Period
	room   int // their events, less the updates that may be corrections of them
}

// findUnnamedPast asks about the entities of at most sampleSize updates, from all over the files' period.
func (s *shard) findUnnamedPast(ctx context.Context, book *notebook, ledger *codec.Ledger, sparse codec.NamedEvents, sorted []update, verdicts []verdict) (past unnamedPast, err error) {
	byType, isSmall, step := map[schema.EntityID]*unnamedSpans{}, s.job.isSmall(), (len(sorted)+sampleSize-1)/sampleSize
	for i := 0; i < len(sorted) && (isSmall || !past.hasFresh); i++ {
		if verdicts[i] != isNew {
			continue
		}
		key := sorted[i].key()
		entity := codec.EntityOf(key)
		if byType[entity] == nil {
			horizon, updates := s.job.horizons()[entity], s.job.updates()
			spans := slices.DeleteFunc(s.job.shared.withWholeCounts(s.number, entity, ledger.Spans[entity]), func(span codec.Span) bool {
				return span.Last < horizon || !isSmall && book.namesEnough(span, updates) || book.namesAll(span, sparse)
			})
			if byType[entity], err = s.forgottenAmong(ctx, spans, &sorted[i]); err != nil {
				return past, err
			}
		}
		unnamed := byType[entity]
		unnamed.room--
		past.hasFresh = past.hasFresh || unnamed.room < 0
		if unnamed.period.Empty() || i%step != 0 || isSmall && past.period.Covers(unnamed.period) {
			continue
		}
		switch err = s.list(ctx, codec.Inspection{Kind: codec.InspectContents, Period: unnamed.period, Key: key}, func(codec.Part) error { return errHasEvents }); {
		case errors.Is(err, errHasEvents):
			past.period = past.period.Hull(unnamed.period)
		case err != nil:
			return past, err
		default:
			past.hasFresh = true
		}
	}
	return past, nil
}

// namesEnough reports whether a span lies in an import whose sample would have about ten of so many of its updates. It then has
// none of them only one time in 20,000.
func (b *notebook) namesEnough(span codec.Span, updates int) bool {
	return slices.ContainsFunc(b.earlier, func(n *note) bool {
		return n.period.Covers(span.Period()) && uint64(updates*len(n.sample)) >= 10*n.content.Count
	})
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

// forgottenAmong sums up those spans whose IDs the shard has forgotten. It asks as if an update of their type lay in each.
func (s *shard) forgottenAmong(ctx context.Context, spans []codec.Span, u *update) (*unnamedSpans, error) {
	forgotten := new(unnamedSpans)
	for spans := range slices.Chunk(spans, codec.MaxInspectedUpdates) {
		probes := make([]update, len(spans))
		for n, span := range spans {
			probes[n] = u.probeAt(span.First)
		}
		outcomes, err := s.tryBy(ctx, codec.InspectUnmatched, probes)
		if err != nil {
			return nil, err
		}
		for n, outcome := range outcomes {
			if outcome == codec.Forgotten {
				forgotten.period = forgotten.period.Hull(spans[n].Period())
				forgotten.room += int(spans[n].Count)
			}
		}
	}
	return forgotten, nil
}

func (j *Job) refuseLoneRows(past codec.Period) error {
	return j.refuseImport(past, "the cluster recognises none of these rows, and their entities have events from %s to %s whose IDs it no longer has, "+
		"so it can't tell new rows from corrected times. If it has none of these events, give --disjoint. "+
		"If their times were corrected, run a repair with files that hold all the true events of its period. "+
		"It may be shorter than this one, if it covers both the old and the new times:",
		formatTime(past.From), formatTime(past.To-1))
}
