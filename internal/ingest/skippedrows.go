package ingest

import (
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Without --changes, a stream skips every change record but an insert. That is right for objects that count events. A table that is to
// mirror the database's would keep stale rows, so for tables such a record is ambiguous until --changes says what counts.

func isTable(o fedObject) bool { return o.table != nil }

// doubtSkip takes the error by which checkRecord has refused the current record. If that skips a row that a table may need, it puts
// the error in doubt, and sets d.skippedRows.
func (d *Decoder) doubtSkip(err error) error {
	b := d.json.builder
	noEvent, isNoEvent := errors.AsType[NoEventError](err)
	if !isNoEvent || noEvent.Change == marker || len(b.Changes) > 0 || !slices.ContainsFunc(b.objects, isTable) {
		return err
	}
	_ = b.build(new(api.Event), nil, d.values) // what can be read is enough
	// An envelope's delete has no row after it.
	isKeyless := !slices.ContainsFunc(b.schema.Entities, func(e schema.Entity) bool { return e.HasKey(d.values) })
	isUnknown := func(slot int) bool {
		return b.unreadable.has(slot) || isKeyless && noEvent.Change == Delete && b.inputs[slot].IsAbsent() && !b.slots[slot].isGiven()
	}
	doubt := raisedAmbiguity{ambiguity: ambiguity{skippedChange, noSlot}}
	for _, o := range b.objects {
		if isTable(o) && o.mayTake(d.values, isUnknown) {
			d.skippedRows = append(d.skippedRows, Lack{Value: b.valueOf(doubt.ambiguity), Entity: o.entity, Object: o.id, scope: allEntities, ambiguity: b.explain(doubt)})
		}
	}
	noEvent.InDoubt = len(d.skippedRows) > 0
	return noEvent
}
