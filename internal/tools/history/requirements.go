package history

import (
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A schema doesn't record when a requirement was added, and a restore forgets when each version was applied. So a row
// that lacks a required field may be an event that was rejected, or one that was saved before. Only the operator knows.

// adviseRequirement is the cure for the rows that are perhapsSaved.
const adviseRequirement = "Some rows lack a required field. If their events were saved before the schema required it, " +
	"take it out of require, run this command again, and put it back."

// mayPrecedeRequirement reports whether an invalid row is selected, and an earlier version of the schema may have accepted it.
func (j *Job) mayPrecedeRequirement(encoder *codec.Encoder, row *ingest.Row, selected *selection) bool {
	time := row.Event.Time.UnixMilli()
	if _, unmet := errors.AsType[ingest.RequirementError](row.Err); !unmet || j.codec.Schema().Version == 1 || !selected.period.Contains(time) {
		return false
	}
	if selected.keys == nil {
		return true
	}
	updates, _ := encoder.AppendBound(nil, nil, row.Values, time)
	return slices.ContainsFunc(updates, func(u codec.Update) bool {
		key, _, _ := codec.SplitUpdate(u.Data)
		return selected.keys[string(key)]
	})
}

// refusePerhapsSaved holds even with SkipBadRows and Force. A repair that skipped such a row would remove its event, or
// close a gap without it.
func (r *repair) refusePerhapsSaved() error {
	if !r.rows.any(perhapsSaved) {
		return nil
	}
	return refuse("a repair can't skip rows that may be saved events. %s Remove from the files the rows whose events were rejected.", adviseRequirement)
}
