package backfill

import (
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sightingRuns has the codec.RunEvidence of one run of a repair.
type sightingRuns struct {
	changed map[schema.EntityID]codec.Period
	last    map[partID]codec.Period // from the first to the last true sighting of each member's last run in the period
}

// findRuns compares the updates with the ledger from before the repair, and follows each member's true sightings.
func (r *run) findRuns(sorted []update) sightingRuns {
	runs := sightingRuns{r.findChanged(sorted), map[partID]codec.Period{}}
	reader := engine.NewUpdateReader(r.job.codec.Schema())
	for _, u := range r.job.withhold(sorted) {
		key, body, _ := codec.SplitUpdate(u.data)
		reader.Inputs(key, body, func(object *codec.Slot, member uint64) {
			if !object.FirstSeen {
				return
			}
			id := partID{entityObject{string(key), object.ID}, member}
			before := runs.last[id]
			if before.To <= horizon(&object.Object, u.time) {
				before = codec.Period{}
			}
			runs.last[id] = before.Hull(codec.Period{From: u.time, To: u.time + 1})
		})
	}
	return runs
}

// findChanged returns codec.RunEvidence.Changed for the entity types that have one. Only a span's checksums can show that
// the files have all its events, with the same values.
func (r *run) findChanged(sorted []update) map[schema.EntityID]codec.Period {
	ledger, changed := r.repair.ledgers[r.number], map[schema.EntityID]codec.Period{}
	add := func(entity schema.EntityID, p codec.Period) {
		if p = p.Intersect(r.repair.period); !p.Empty() {
			changed[entity] = changed[entity].Hull(p)
		}
	}
	for entity, overlaps := range r.repair.findOverlaps(ledger, sorted) {
		for _, o := range overlaps {
			if !o.sameValues() {
				add(entity, o.Period())
			}
		}
	}
	for _, loss := range ledger.Losses {
		// An interrupted repair has dropped its period's spans, and its loss may have been merged into another.
		if loss.Gap == codec.GapRepairing || loss.Gap == codec.GapInexact {
			for _, entity := range r.job.codec.Layout().Entities {
				add(entity.ID, loss.Period)
			}
		}
	}
	return changed
}

func (s sightingRuns) evidenceFor(parts []codec.Part) []codec.RunEvidence {
	evidence := make([]codec.RunEvidence, len(parts))
	for i, part := range parts {
		evidence[i].Changed = s.changed[codec.EntityOf(part.Key)]
		if run, found := s.last[idOf(part)]; found {
			evidence[i].Since = run.From + 1
		}
	}
	return evidence
}
