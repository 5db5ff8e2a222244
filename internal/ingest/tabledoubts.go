package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
)

// tablerows.go says what a table needs of a record. This file has the flags for a record that falls short of that, and their cures.

// SkipTombstones is the Mapping.Tombstone which says that they delete no row.
const SkipTombstones = "skip"

// tableDoubts has the name under which shards keep each of those ambiguities, which must never change, and its explanation.
var tableDoubts = map[ambiguityKind]struct{ name, explanation string }{
	skippedChange: {"change of a row", "an update, a delete or a snapshot's row is skipped, so a table may keep a stale row. If the table is to follow them, " +
		"give --changes insert,update,delete, and load a snapshot with --replace. If only inserts count, give --changes insert"},
	skippedTombstone: {"tombstone", `a tombstone is skipped, so a table may keep a deleted row. Give the value that a tombstone stands for, as --tombstone '{"type": "unblock"}', ` +
		"or have the connector write its deletes as records, and then load a snapshot with --replace. If tombstones delete no row, give --tombstone " + SkipTombstones},
	keptRow:    {"delete of a row", "a change removes a table's row, which only a consumer does, and only for a record that it saves. Load a snapshot with --replace" + unlessEvents},
	lateChange: {"late change", "a change of a row is too late or too early. Load a snapshot with --replace" + unlessEvents},
	unknownOldRow: {"row before", "an update or a delete doesn't show which row it has replaced, so a table may keep that row. " +
		"If the table's where tests no column of the row, make its key the primary key; if it is that already, and the record's key too, give --verbatim " + KeyColumn + ". Or have the connector send the row before, in its envelope and with REPLICA IDENTITY FULL, and give --verbatim " + earlierRow +
		" to say that its zeros and defaults are true values. If the topic isn't that table's, give --carries. Then load a snapshot with --replace" + unlessEvents},
	emptiedTable: {"truncate", "the database has emptied or dropped a table, and its record names no rows. Load a snapshot with --replace" + unlessEvents},
	timeOfRow: {"time of a change", "the time isn't the one that the database's log gives the change, so a table may keep an older row: a delete has its row's old time, " +
		"and now() is when a transaction began. Give --rename source.ts_ms=time, or __source_ts_ms if the records are unwrapped, and load a snapshot with --replace" + unlessEvents},
	splitKey: {"partition", "the topic has several partitions, and its records' key isn't a table's, so one row's changes may be read out of order. " +
		"Give the topic one partition, or key it by the table's key, as with Debezium's message.key.columns and REPLICA IDENTITY FULL. If each key's changes are in one partition already, give --verbatim " +
		KeyColumn + ". Then load a snapshot with --replace" + unlessEvents},
	reusedID: {"ID of a change", "the ID doesn't tell one row's changes apart, so a row that is deleted and returns would pass for a resend. " +
		"Add the place in the log to --id-from, as source.lsn, or else " + OffsetColumn + ", and load a snapshot with --replace" + unlessEvents},
	missedChanges: {"snapshot", "the connector has sent a snapshot in place of the changes before it, as it does at its first start and after it has lost its place in the log. " +
		"Load each table with --replace, and repair the period for other objects"},
}

const unlessEvents = ". If the records are events, and no table is to follow the database's, give --verbatim " + ChangeMark

func isTable(o fedObject) bool { return o.table != nil }

// confirmsTableDoubt is isConfirmed for those kinds.
func (p *plan) confirmsTableDoubt(kind ambiguityKind) bool {
	switch kind {
	case missedChanges:
		return false
	case skippedTombstone:
		return p.Tombstone == SkipTombstones || len(p.Changes) > 0 && !p.counts(Delete)
	case skippedChange, emptiedTable:
		return len(p.Changes) > 0 && !p.followsRows()
	}
	return slices.Contains(p.Verbatim, ChangeMark)
}

// doubtObject flags an object, for the current record's entity or for all.
func (b *builder) doubtObject(o *fedObject, kind ambiguityKind, of scope) {
	if b.confirmsTableDoubt(kind) {
		return
	}
	if b.lacksIDOrTime && o.hasDerivedKey || slices.ContainsFunc(o.key, b.unreadable.has) {
		of = allEntities
	}
	b.tables.doubts = append(b.tables.doubts, Lack{
		Value: b.valueOf(ambiguity{kind, noSlot}), Entity: o.entity, Object: o.id, scope: of,
		ambiguity: tableDoubts[kind].explanation, isOfTable: isTable(*o), needsLoad: true, isOfMapping: kind != missedChanges && kind != emptiedTable && kind != keptRow,
	})
}

// doubtFedTables flags all entities of each table that the records may feed.
func (b *builder) doubtFedTables(kind ambiguityKind) {
	for i := range b.objects {
		if o := &b.objects[i]; o.isFed && isTable(*o) {
			b.doubtObject(o, kind, allEntities)
		}
	}
}

// keepRows turns the current record's removals into flags, since the record won't be saved.
func (b *builder) keepRows() {
	for _, removal := range b.tables.removals {
		b.doubtObject(removal.object, keptRow, removal.scope)
	}
	b.tables.removals = b.tables.removals[:0]
}

// RowLacks lists the tables whose rows the last record leaves in doubt. Lacks has these too, and Missed doesn't.
func (d *Decoder) RowLacks() []Lack { return d.json.tables.doubts }

// WasChange reports whether the last record was a connector's.
func (d *Decoder) WasChange() bool { return d.json.change != NoChange }

// ChangeTime returns the time of such a record in Unix milliseconds, even if it was skipped, or 0 if that can't be read.
func (d *Decoder) ChangeTime() int64 {
	at, err := d.json.time()
	if err != nil {
		return 0
	}
	return at.UnixMilli()
}

// WasDelete reports whether the last record was a database's delete. Its connector's tombstones then add nothing.
func (d *Decoder) WasDelete() bool { return d.json.change == Delete }

// TombstoneLacks lists the tables that may have needed a tombstone which was skipped. The list is good until the next record.
func (d *Decoder) TombstoneLacks() []Lack {
	d.wasBuilt = false
	d.json.tables.reset()
	d.json.doubtFedTables(skippedTombstone)
	return d.json.tables.doubts
}

// MissedChangeLacks lists the objects that may lack changes in whose place the connector has sent a snapshot. If its rows count,
// only deletes are missing.
func (d *Decoder) MissedChangeLacks() []Lack {
	b := d.json.builder
	earlier := b.tables.doubts
	defer func() { b.tables.doubts = earlier }()
	b.tables.doubts = nil
	for i := range b.objects {
		if o := &b.objects[i]; o.isFed && (!b.counts(Snapshot) || isTable(*o) && b.followsRows()) {
			b.doubtObject(o, missedChanges, allEntities)
		}
	}
	return b.tables.doubts
}

// UntimelyLack is the flag of a table if the last record is too late or too early. That needs one for each Removal, and for each of OnlyTables.
func (d *Decoder) UntimelyLack(of Target) Lack {
	return Lack{Value: d.json.valueOf(ambiguity{lateChange, noSlot}), Entity: of.Entity, Object: of.Object, ambiguity: tableDoubts[lateChange].explanation, isOfTable: true, needsLoad: true}
}

// OnlyTables lists the tables that take the last record's event, if they follow a database's and no other object takes it.
func (d *Decoder) OnlyTables() (tables []Target) {
	for _, o := range d.json.objects {
		if d.json.tables.areAlone && isTable(o) && o.tests.Matches(d.values) {
			tables = append(tables, Target{o.entity, o.id})
		}
	}
	return tables
}

// withoutTime returns what a skipped record shows of its entities. Its time may be that of the row's insert.
func withoutTime(event api.Event) api.Event { return api.Event{Fields: event.Fields} }
