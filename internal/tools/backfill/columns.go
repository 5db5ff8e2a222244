package backfill

import (
	"context"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/codec"
)

// uncovered is an object that needs a field for which some file has no column.
type uncovered struct {
	object  codec.ObjectRef
	isTable bool
	refusal error
}

// checkColumns refuses a repair that would empty an object, or call an empty one complete, because the files have no
// column for a field that it needs.
func (r *repair) checkColumns(ctx context.Context, book *notebook) error {
	objects := r.uncoveredObjects()
	if len(objects) == 0 || r.rows.period.Empty() {
		return nil
	}
	// A table rarely has a row of the period, so its contents don't show that the files lack its events.
	if i := slices.IndexFunc(objects, func(u uncovered) bool { return u.isTable }); i >= 0 && !r.preview.marked.Empty() {
		return objects[i].refusal
	}
	kinds := []codec.InspectionKind{codec.InspectContents, codec.InspectDoubts}
	resumed := book.resumedRepair(r.noteKind(), r.period)
	listed := func(part codec.Part) error {
		for _, u := range objects {
			if u.object == idOf(part).ref() {
				return u.refusal
			}
		}
		return nil
	}
	return r.eachShard(ctx, func(ctx context.Context, s *shard) error {
		ledger, keys := r.ledgers[s.number], r.keysOf(s)
		if len(keys) > 0 && slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return r.endsBlindly(l, resumed) }) {
			return objects[0].refusal
		}
		for _, u := range objects {
			if before := ledger.Lacking[u.object]; r.keys == nil && r.period.From < before && before <= r.period.To {
				return u.refusal
			}
		}
		for _, key := range keys {
			for _, kind := range kinds {
				if err := s.list(ctx, codec.Inspection{Kind: kind, Period: r.period, Key: key}, listed); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// endsBlindly reports whether the repair may end a part of a loss, of which the shard can't show which objects had events.
// resumed is the period of an interrupted repair of the same events, whose columns were checked before it left its own losses.
func (r *repair) endsBlindly(l codec.Loss, resumed codec.Period) bool {
	ended := l.Intersect(r.period)
	switch {
	case ended.Empty(), l.Gap == codec.GapUndone: // only vouch ends that
		return false
	case l.Gap == codec.GapRepairing, l.Gap == codec.GapFirstSeen:
		return !resumed.Covers(ended)
	}
	return true
}

// uncoveredObjects lists those among the repaired objects, in the schema's order.
func (r *repair) uncoveredObjects() (objects []uncovered) {
	for _, entity := range r.codec.Layout().Entities {
		if r.entity != "" && r.entity != entity.Name {
			continue
		}
		for _, slot := range entity.Slots {
			if field, file := r.lackedColumn(&entity, &slot); field != "" {
				refusal := refuseUncovered(file, field, objectName(&entity, &slot))
				objects = append(objects, uncovered{codec.ObjectRef{Entity: entity.ID, Object: slot.ID}, slot.Table != nil, refusal})
			}
		}
	}
	return objects
}

// lackedColumn returns a field that an object needs, and a file that has no column for it, unless the mapping expects that.
func (j *Job) lackedColumn(entity *codec.EntityLayout, object *codec.Slot) (field, file string) {
	if !object.TakesEvents() {
		return "", ""
	}
	needed := append(slices.Concat(entity.Key, object.Fields), object.Input)
	for _, condition := range slices.Concat(object.Where, object.DeleteConditions()) {
		needed = append(needed, condition.Field)
	}
	for _, id := range j.codec.Schema().Sources(needed...) {
		name := j.codec.Schema().FieldByID(id).Name
		excuses := func(setting string) bool { return setting == name || strings.HasPrefix(setting, name+":") }
		if file, absent := j.absent[name]; absent && !slices.ContainsFunc(j.options.Mapping.Absent, excuses) {
			return name, file
		}
	}
	return "", ""
}
