package history

import (
	"cmp"
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// checkColumns refuses a repair that would empty an object, or call an empty one complete, because the files have no
// column for a field that it needs.
func (r *repair) checkColumns(ctx context.Context) error {
	refusals, first := r.uncoveredObjects()
	if first == nil || r.rows.period.Empty() {
		return nil
	}
	return r.eachShard(ctx, func(ctx context.Context, s *shard) error {
		listed := func(part codec.Part) error {
			return refusals[codec.ObjectRef{Entity: codec.EntityOf(part.Key), Object: part.Object}]
		}
		if r.keys != nil && len(r.keys[s.number]) == 0 {
			return nil
		}
		// What the shard holds of a loss doesn't show which objects had events in it, and the repair may end the loss for all.
		if slices.ContainsFunc(r.ledgers[s.number].Losses, func(l codec.Loss) bool { return lacksEvents(l) && l.Overlaps(r.period) }) {
			return first
		}
		contents := codec.Inspection{Kind: codec.InspectContents, Period: r.period}
		if r.keys != nil {
			for _, key := range r.keys[s.number] {
				contents.Key = key
				if err := s.list(ctx, contents, listed); err != nil {
					return err
				}
			}
			return nil
		}
		for object, before := range r.ledgers[s.number].Lacking {
			if refusals[object] != nil && r.period.From < before && before <= r.period.To {
				return refusals[object]
			}
		}
		return s.list(ctx, contents, listed)
	})
}

// lacksEvents reports whether a loss is of events that the shard may have no trace of. An interrupted repair's is left
// out, so that the same command can finish it.
func lacksEvents(l codec.Loss) bool {
	return slices.Contains([]codec.Gap{codec.GapRestore, codec.GapLoss, codec.GapRewind, codec.GapStream, codec.GapPending}, l.Gap)
}

// uncoveredObjects returns a refusal for each repaired object that needs a field for which some file has no column, and
// the first of them.
func (r *repair) uncoveredObjects() (refusals map[codec.ObjectRef]error, first error) {
	refusals = map[codec.ObjectRef]error{}
	for _, entity := range r.codec.Layout().Entities {
		if r.entity != "" && r.entity != entity.Name {
			continue
		}
		for _, slot := range entity.Slots {
			if field, file := r.lackedColumn(&entity, &slot); field != "" {
				refusal := refuseUncovered(file, field, objectName(&entity, &slot))
				refusals[codec.ObjectRef{Entity: entity.ID, Object: slot.ID}], first = refusal, cmp.Or(first, refusal)
			}
		}
	}
	return refusals, first
}

// lackedColumn returns a field that an object needs, and a file that has no column for it, unless the mapping expects that.
func (j *Job) lackedColumn(entity *codec.EntityLayout, object *codec.Slot) (field, file string) {
	needed := append(slices.Concat(entity.Key, object.Fields), object.Input)
	for _, condition := range object.Where {
		needed = append(needed, condition.Field)
	}
	for _, id := range needed {
		name := j.codec.Schema().FieldByID(id).Name
		if file, absent := j.absent[name]; absent && !slices.Contains(j.options.Mapping.Absent, name) {
			return name, file
		}
	}
	return "", ""
}
