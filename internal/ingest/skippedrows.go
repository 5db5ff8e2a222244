package ingest

import (
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Without --changes, a stream skips every change record but an insert. That is right for objects that count events. A table that is to
// mirror the database's would keep stale rows, so for tables such a record is ambiguous until --changes says what counts. So is a
// tombstone, and a delete that would set the row.

// SkipTombstones is the Mapping.Tombstone which says that they delete no row.
const SkipTombstones = "skip"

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
	for _, o := range b.objects {
		if isTable(o) && o.mayTake(d.values, isUnknown) {
			d.skippedRows = append(d.skippedRows, b.doubtTable(&o, skippedChange))
		}
	}
	noEvent.InDoubt = len(d.skippedRows) > 0
	return noEvent
}

func (b *builder) doubtTable(o *fedObject, kind ambiguityKind) Lack {
	doubt := raisedAmbiguity{ambiguity: ambiguity{kind, noSlot}}
	return Lack{Value: b.valueOf(doubt.ambiguity), Entity: o.entity, Object: o.id, scope: allEntities, ambiguity: b.explain(doubt)}
}

// appendUndeleted appends a Lack for each table whose row the current record would set, though its database has deleted that.
func (b *builder) appendUndeleted(lacks []Lack, row schema.Row) []Lack {
	if b.change != Delete || b.isConfirmed(ambiguity{deleteSetsRow, noSlot}) {
		return lacks
	}
	for _, o := range b.objects {
		if isTable(o) && o.tests.Matches(row) && !o.table.Deletes(row) {
			lack := b.doubtTable(&o, deleteSetsRow)
			if !b.lacksIDOrTime && !slices.ContainsFunc(o.key, b.isUncertain) {
				lack.scope = ownEntity
			}
			lacks = append(lacks, lack)
		}
	}
	return lacks
}

// WasDelete reports whether the last record was a database's delete. Its connector's tombstones then add nothing.
func (d *Decoder) WasDelete() bool { return d.json.change == Delete }

// TombstoneLacks lists the tables that may have needed a tombstone which was skipped. The list is good until the next record.
func (d *Decoder) TombstoneLacks() []Lack {
	b := d.json.builder
	d.wasBuilt, d.skippedRows = false, d.skippedRows[:0]
	if b.isConfirmed(ambiguity{skippedTombstone, noSlot}) {
		return nil
	}
	clear(d.values)
	for i, field := range b.schema.Fields {
		d.values[field.ID] = b.slots[i].constant
	}
	b.schema.Derive(d.values, time.Time{})
	isUnknown := func(slot int) bool { return slot == noSlot || b.slots[slot].constant.IsAbsent() }
	for _, o := range b.objects {
		entity := b.schema.EntityByID(o.entity)
		if isTable(o) && o.mayTake(d.values, isUnknown) && b.Carries.MayFeed(b.schema, entity, entity.ObjectByID(o.id)) {
			d.skippedRows = append(d.skippedRows, b.doubtTable(&o, skippedTombstone))
		}
	}
	return d.skippedRows
}
