package backfill

import (
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A schema doesn't record when a requirement was added, and a restore forgets when each version was applied. So a row
// that breaks a requirement, or the type of a field that was declared later, may be an event that was rejected, or one
// that was saved before. Only the operator knows.

// adviseNewRules is the cure for the rows that are perhapsSaved.
const adviseNewRules = "Some rows may be events that were saved under an earlier schema. " +
	"If one was saved before a field was declared, and its value doesn't fit, empty that value in the file. " +
	"If a row is ambiguous, give the flag that its message names. " +
	"If a field that it lacks was required later, take it out of require, run this command again, and put it back."

// mayPrecedeRule reports whether an invalid row is selected, and an earlier version of the schema may have accepted it.
func (j *Job) mayPrecedeRule(encoder *codec.Encoder, row *ingest.Row, selected *selection) bool {
	time := row.Event.Time.UnixMilli()
	if _, isNew := errors.AsType[ingest.NewRuleError](row.Err); !isNew || !selected.period.Contains(time) {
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
	return refuse("a repair can't skip all of the bad rows. %s Remove from the files the rows whose events were rejected.", adviseNewRules)
}
