package backfill

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A set keeps only a member's last sighting, and a sequence only its newest items. So a wrong event can displace a true
// one from outside the repaired period, and removing the wrong event doesn't bring that back. The shards flag such an
// entity's answers. This file finds the longer period whose repair corrects them.

// findDisplaced returns the period in which a shard may lack true events once some parts are removed, or an empty one.
// unreplaced has, by object, the parts for which the files have no replacement. The shards also flag a full sequence
// whose items are all replaced, but its newest items are then right.
func (r *repair) findDisplaced(ctx context.Context, s *shard, unreplaced map[*codec.Slot][]codec.Part) (displaced codec.Period, _ error) {
	now := r.ledgers[0].Now
	for object, parts := range unreplaced {
		reach := codec.Period{From: horizon(&object.Object, now), To: r.period.To}
		if object.FirstSeen { // it outlasts the horizon, and a wrong one displaces later sightings
			reach = codec.Period{To: codec.NextSplitPoint(now)}
		}
		batch := s.job.codec.NewPartBatch(func(parts []codec.Part) error {
			answer, err := s.previewRemoval(ctx, r.period, parts)
			if answer.Displaced > 0 {
				displaced = displaced.Hull(reach)
			}
			return err
		})
		for _, part := range parts {
			if err := batch.Add(part); err != nil {
				return displaced, err
			}
		}
		if err := batch.Flush(); err != nil {
			return displaced, err
		}
	}
	return displaced, nil
}

// findCrowdedOut returns the period in which sets that lose members may have refused true ones after the repair's period.
func (r *repair) findCrowdedOut(unreplaced map[*codec.Slot][]codec.Part, refusedBefore map[entityObject]int64) (p codec.Period) {
	for object, parts := range unreplaced {
		for _, part := range parts {
			if before := refusedBefore[idOf(part).entityObject]; before > 0 {
				p = p.Hull(codec.Period{From: horizon(&object.Object, r.ledgers[0].Now), To: before})
			}
		}
	}
	return p
}

// saveDisplaced records in the catalog that a repair of all entities is about to leave true events missing.
func (r *repair) saveDisplaced(ctx context.Context, book *notebook) error {
	if r.keys != nil || r.preview.displaced.Empty() {
		return nil
	}
	n := &note{kind: noteDisplaced, period: r.preview.displaced}
	n.finish(book.newest)
	return r.saveNote(ctx, n, true)
}

// stillDisplaced returns the period in which earlier repairs have left true events missing, if a repair of p overlaps it
// and doesn't cover what is left of it. The shards no longer have the wrong events, so only the notes show this.
func (b *notebook) stillDisplaced(p codec.Period) (displaced codec.Period) {
	repaired := []codec.Period{p}
	for _, n := range slices.Backward(b.earlier) {
		switch {
		case n.kind == notePeriodRepair && n.Done:
			repaired = append(repaired, n.period)
		case n.kind == noteDisplaced && n.period.Overlaps(p) && !n.period.CoveredBy(slices.Values(repaired)):
			displaced = displaced.Hull(n.period)
		}
	}
	return displaced
}
