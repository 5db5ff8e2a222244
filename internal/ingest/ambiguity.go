package ingest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Some records have two readings, and only the user knows which is right. Until the mapping says so, such a record refuses a
// file or a new stream. An established stream goes on with one reading, and reports the objects that depend on the choice as it
// reports those that lack a value. A setting that confirms that reading ends their flag.

// ambiguousPrefix begins the name of each ambiguity.
const ambiguousPrefix = codec.AmbiguousPrefix

// ambiguity is one way in which a record can have two readings.
type ambiguity struct {
	kind ambiguityKind
	slot int // of the value in doubt, or noSlot if it is in doubt whether the record is a new event
}

type ambiguityKind uint8

const (
	unknownEarlierID ambiguityKind = iota // an update may have left its row's ID as it was; it is read as an event
	changedValue                          // an update keeps its ID, and changes a value that objects use; it is skipped
	implicitZero                          // Protobuf's 0 or declared default may be an unset key, member or ID; it is read as a value
	cutFraction                           // a time in a key, a member or an ID may differ from another only past its millisecond; it is cut there
	sendTime                              // the time is the record's timestamp, so it may be a resend; it is read as a new event
	sendTimeInID                          // the ID has the time at which the record was sent, so it may be a resend; it is read as a new event
	avroSpelling                          // a key or a member may be in the cluster as Parquet spells it; it is read as Avro does
	unreadableKey                         // it may be junk, or any entity's event; it is a dead letter
	unavailableValue                      // the record has Debezium's placeholder for it; it is read as a null
	defaultForNull                        // a value is its column's default, which may stand for a null; it is read as that value
	unlikeExport                          // a string is spelt otherwise in the database's export; it is read as the record has it
	untypedBytes                          // a key, a member or an ID may be a decimal in base64; it is read as text
	movedRow                              // an insert may be the second half of an update; it is read as a new event
	rivalColumn                           // two columns fit one slot, and differ; the one with its exact name is read
	skippedChange                         // it may change a table's row, and the mapping has no --changes; it is skipped
	skippedTombstone                      // it may delete a table's row, and the mapping doesn't say what it means; it is skipped
	keptRow                               // it removes a table's row, and is rejected or in a file
	lateChange                            // only tables take it, and it is too late or too early
	unknownOldRow                         // it may have replaced a table's row, and doesn't show which; that row stays
	emptiedTable                          // the database has removed all of a table's rows; they stay
	timeOfRow                             // its time isn't the change's own; it is the row's version
	splitKey                              // its row's other changes may be in another partition; the later save wins a tie
	reusedID                              // its row may have had its ID before; it is then taken for a resend
	missedChanges                         // it is a snapshot's row, which stands for changes that the topic lacks
)

// valueOf returns the name and the source under which shards keep an ambiguity. They must never change.
func (p *plan) valueOf(a ambiguity) Value {
	if doubt, isOfTables := tableDoubts[a.kind]; isOfTables {
		return Value{Name: ambiguousPrefix + doubt.name}
	}
	switch a.kind {
	case unknownEarlierID:
		return Value{ambiguousPrefix + "update", p.sourceOf(p.idSlots...)}
	case changedValue:
		return Value{ambiguousPrefix + "update of " + p.slots[a.slot].name, p.sourceOf(append([]int{a.slot}, p.idSlots...)...)}
	case implicitZero:
		return Value{ambiguousPrefix + "zero in " + p.slots[a.slot].name, p.sourceOf(a.slot)}
	case cutFraction:
		return Value{ambiguousPrefix + "fraction in " + p.slots[a.slot].verbatimName(), p.sourceOf(a.slot)}
	case avroSpelling:
		return Value{ambiguousPrefix + "spelling of " + p.slots[a.slot].name, p.sourceOf(a.slot)}
	case sendTimeInID:
		return Value{ambiguousPrefix + "time in " + p.slots[a.slot].verbatimName(), p.sourceOf(a.slot)}
	case unavailableValue:
		return Value{ambiguousPrefix + "placeholder in " + p.slots[a.slot].name, p.sourceOf(a.slot)}
	case defaultForNull:
		return Value{ambiguousPrefix + "default in " + p.slots[a.slot].name, p.sourceOf(a.slot)}
	case unlikeExport:
		return Value{ambiguousPrefix + "export of " + p.slots[a.slot].verbatimName(), p.sourceOf(a.slot)}
	case untypedBytes:
		return Value{ambiguousPrefix + "base64 in " + p.slots[a.slot].verbatimName(), p.sourceOf(a.slot)}
	case movedRow:
		return Value{ambiguousPrefix + "moved row", p.sourceOf(p.idSlots...)}
	case unreadableKey:
		return Value{Name: ambiguousPrefix + "key"}
	default:
		return Value{ambiguousPrefix + "time", p.sourceOf(p.timeSlots...)}
	}
}

// sourceOf hashes the settings that say where some slots are read from. A confirmation under other settings says nothing of what these saved.
func (p *plan) sourceOf(slots ...int) uint64 {
	settings := [][]string{slices.Sorted(slices.Values(p.Flatten))}
	for _, slot := range slots {
		if settings = append(settings, p.slots[slot].columns); slices.Contains(p.idSlots, slot) {
			settings = append(settings, p.IDFrom)
		}
	}
	return hashSettings(settings...)
}

// isConfirmed reports whether the mapping confirms the reading that a stream goes on with.
func (p *plan) isConfirmed(a ambiguity) bool {
	if _, isOfTables := tableDoubts[a.kind]; isOfTables {
		return p.confirmsTableDoubt(a.kind)
	}
	switch a.kind {
	case unknownEarlierID:
		return slices.Contains(p.Absent, earlierRow)
	case changedValue:
		return p.slots[a.slot].ignoresUpdates
	case implicitZero:
		return p.slots[a.slot].verbatim && !p.slots[a.slot].zeroIsNull
	case cutFraction, sendTimeInID, avroSpelling, defaultForNull, untypedBytes, unlikeExport:
		return p.slots[a.slot].verbatim || p.slots[a.slot].partConfirmed
	case movedRow:
		return slices.Contains(p.Absent, placeInLog)
	case unreadableKey:
		return p.UnreadableIsJunk
	case unavailableValue:
		return slices.Contains(p.Null, unavailable)
	default:
		return slices.Contains(p.Verbatim, "time")
	}
}

// confirmed lists the ambiguities that the mapping settles.
func (p *plan) confirmed() (values []Value) {
	all := []ambiguity{{unknownEarlierID, noSlot}, {sendTime, noSlot}, {unreadableKey, noSlot}, {movedRow, noSlot}}
	for _, kind := range slices.Sorted(maps.Keys(tableDoubts)) {
		all = append(all, ambiguity{kind, noSlot})
	}
	for slot := range p.markValue() {
		for _, kind := range []ambiguityKind{changedValue, implicitZero, cutFraction, sendTimeInID, avroSpelling, unavailableValue, defaultForNull, untypedBytes, unlikeExport} {
			all = append(all, ambiguity{kind, slot})
		}
	}
	for _, a := range all {
		if p.isConfirmed(a) {
			values = append(values, p.valueOf(a))
		}
	}
	return append(values, p.ignoredRivals()...)
}

// raisedAmbiguity is an ambiguity of the current record.
type raisedAmbiguity struct {
	ambiguity
	column string // the one that has caused it, if any has
}

// raise notes that the current record is ambiguous, unless the mapping has settled that.
func (b *builder) raise(kind ambiguityKind, slot int, column string) {
	if a := (ambiguity{kind, slot}); !b.isConfirmed(a) {
		b.raised = append(b.raised, raisedAmbiguity{a, column})
	}
}

// raiseCutFractions finds the times that have lost digits, among the current record's keys, members and ID.
func (b *builder) raiseCutFractions() {
	for slot := range b.markValue() {
		if b.inputs[slot].isCut && b.slots[slot].isCompared && !b.slots[slot].isTime {
			b.raise(cutFraction, slot, "")
		}
	}
}

// raiseSendTimes finds the current record's time, and the parts of its ID, that a resend would change.
func (b *builder) raiseSendTimes(headers Headers, columnOf func(slot int) string) {
	if slices.ContainsFunc(b.timeSlots, func(slot int) bool { return columnOf(slot) == TimestampColumn }) {
		b.raise(sendTime, noSlot, TimestampColumn)
	}
	var sent []string
	if b.change != NoChange {
		sent, _ = b.envelope.times(headers)
	}
	for _, slot := range b.idSlots {
		if column := columnOf(slot); column == TimestampColumn || column == OffsetColumn || len(sent) > 0 && b.envelope.isOneOf(column, sent...) {
			b.raise(sendTimeInID, slot, column)
		}
	}
}

// explain names both readings, and the setting for each.
func (p *plan) explain(a raisedAmbiguity) string {
	switch {
	case a.kind == rivalColumn:
		return p.explainRival(a)
	case a.kind == unknownEarlierID && a.column == KeyColumn:
		return "an update changes a row's primary key, and its header __debezium.oldkey shows no change in a column of the ID, so the event may count twice. " +
			"Have the connector write headers as JSON, and put the primary key into --id-from. If each such update changes the ID already, give --absent " + earlierRow
	case a.kind == unknownEarlierID && a.column != "":
		return fmt.Sprintf("an update changes no part of its ID in the row, and the record doesn't say what %s was before, so the event may count twice. "+
			"If that column is the same in all of a row's changes, as a tenant is, give --uncompared %[1]s. If every update is an event, give --absent %s", argument(a.column), earlierRow)
	case a.kind == unknownEarlierID:
		return "an update doesn't have the row before it, so it may repeat an event that counts already. Have the connector send that row, as with REPLICA IDENTITY FULL in PostgreSQL. " +
			"If every update is an event, put its place in the log into the ID, as --id-from after.id,source.lsn, or give --absent " + earlierRow + " if each one changes the ID already"
	case a.kind == changedValue:
		return fmt.Sprintf("an update keeps its ID, so it is no event, but it may change %s, which objects use. If each new value is an event, add %s to --id-from. "+
			"If only the first value counts, give --ignore %s", p.slots[a.slot].name, argument(a.column), argument(earlierColumn(a.column)))
	case a.kind == unreadableKey:
		return "a record or its key can't be read, or it lacks a key that the schema requires, so any entity may lack its event. Look for it in the dead-letter topic, or else in this log. If such records are no events, give --unreadable-is-junk"
	case a.kind == unavailableValue:
		return fmt.Sprintf("%s %v, so that the record has that value. If such an event may count without it, give --null-values %s", p.slots[a.slot].name, errUnavailable, unavailable)
	case a.kind == defaultForNull:
		return fmt.Sprintf("%s is its column's default, which Kafka Connect also writes in place of a NULL. Set the connector's value.converter.replace.null.with.default to false. "+
			"If that column is never NULL, give --verbatim %[1]s", p.slots[a.slot].name)
	case a.kind == unlikeExport:
		return fmt.Sprintf("%s is padded with spaces, or is a numeric, bytes or a date, which the database's export spells otherwise, so one value could count as two. "+
			"To spell it as the export does, give --as-exported. If checks and files spell it as these records do, give --verbatim %[1]s", argument(p.slots[a.slot].verbatimName()))
	case a.kind == untypedBytes:
		return fmt.Sprintf("%s looks like base64, in which Kafka Connect writes a numeric or bytes, so it would differ from the same value in an export. "+
			"Have the converter write its schemas, or set the connector's decimal.handling.mode to string. If it is text, give --verbatim %s", argument(a.column), argument(p.slots[a.slot].verbatimName()))
	case a.kind == movedRow:
		return "an insert follows a delete of its own transaction, or a new row is deleted, as when an update moves a row to another partition of its table, so the row may count twice. " +
			"Make the ID of only the columns that no update changes. If no update changes a primary key, give --absent " + placeInLog
	case a.kind == cutFraction:
		return fmt.Sprintf("%s is a time that is read only to the millisecond, so values that differ in their microseconds would count as one. "+
			"Have it written as text or as a plain number. If milliseconds tell its values apart, give --verbatim %[1]s", argument(p.slots[a.slot].verbatimName()))
	case a.kind == sendTimeInID:
		return fmt.Sprintf("%s changes when the record is sent again, so a resend would get another ID, and count twice. Make the ID of the row and its place in the log, "+
			"as --id-from after.id,source.lsn. If a resend keeps that value, give --verbatim %s", a.column, argument(p.slots[a.slot].verbatimName()))
	case a.kind == avroSpelling:
		return fmt.Sprintf("%s is a date, a timestamp or a decimal, which Avro spells as 2027-01-05T00:00:00Z or 12.5, and Parquet as 2027-01-05 or 12.50, so one key or member could count as two. "+
			"Have the producer write it as text. If every other sender and file spells it as Avro does, give --verbatim %s", argument(a.column), p.slots[a.slot].name)
	case a.kind == implicitZero:
		return fmt.Sprintf("%s is 0 or its declared default, which Protobuf gives for an unset field, so all events without one would share it. "+
			"If that means none, give --zero-is-null %s. If it is a value, give --verbatim %[2]s", argument(a.column), p.slots[a.slot].name)
	}
	return TimestampColumn + " is when the record was sent, so an event that its producer sends again would count twice. Take the time from the value or a header. " +
		"If a resend keeps its timestamp, or the record has no other time, --verbatim time accepts this one"
}

// clearsKey reports whether an update has set a key or a member to null. Objects that need one take nothing in either reading.
func (p *plan) clearsKey(a ambiguity, row schema.Row) bool {
	return a.kind == changedValue && p.slots[a.slot].isKeyOrMember && row[p.slots[a.slot].field.ID].IsAbsent()
}

// appendAmbiguous appends a Lack for each object whose state depends on how the current record is read.
func (b *builder) appendAmbiguous(lacks []Lack, row schema.Row) []Lack {
	isInDoubt := func(slot int) bool {
		return b.unreadable.has(slot) || slices.ContainsFunc(b.raised, func(a raisedAmbiguity) bool { return a.slot == slot && !b.clearsKey(a.ambiguity, row) })
	}
	for _, a := range b.raised {
		lack := Lack{Value: b.valueOf(a.ambiguity), ambiguity: b.explain(a)}
		if a.kind == rivalColumn {
			lack.Value = rivalValue(b.nameOfRivalled(a.slot), a.column)
		}
		for i := range b.objects {
			if o := &b.objects[i]; (a.slot == noSlot || o.needs.has(a.slot) || slices.Contains(o.shown, a.slot)) && o.mayTake(row, isInDoubt) {
				lack.Entity, lack.Object, lack.scope, lack.isOfTable = o.entity, o.id, b.scopeOfAmbiguity(a.ambiguity, o), isTable(*o)
				lacks = append(lacks, lack)
			}
		}
	}
	for _, doubt := range b.schemaDoubts { // any value may be another, so none rules an object out
		for _, o := range b.objects {
			lacks = append(lacks, Lack{Value: doubt.reading, Entity: o.entity, Object: o.id, ambiguity: doubt.explanation})
		}
	}
	return lacks
}
