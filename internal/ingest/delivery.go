package ingest

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// A change has two places: one in the database's log, which a resend keeps, and one in its topic.

// Delivery is a record's place in its topic.
type Delivery struct {
	Partition int32
	Offset    int64
	// Key is JSON. It is empty if the record has none that can be read, or if the Decoder needs none.
	Key string
}

// String returns the value of OffsetColumn.
func (d *Delivery) String() string { return fmt.Sprintf("%d-%d", d.Partition, d.Offset) }

var structMember = regexp.MustCompile(`(?:^|,)([^,=]+)=`)

// keyColumns returns the names of the columns that make the record's key. If that is one bare value, it returns this instead.
func (d *Delivery) keyColumns() (names []string, bare string) {
	if d == nil || d.Key == "" {
		return nil, ""
	}
	var cursor apijson.Cursor
	if cursor.Reset(WithoutConnectSchema(d.Key)); cursor.Peek() != '{' {
		bare = cursor.Value().String()
		if members, isStruct := strings.CutPrefix(bare, "Struct{"); isStruct { // as Connect's StringConverter writes it
			for _, member := range structMember.FindAllStringSubmatch(members, -1) {
				names = append(names, member[1])
			}
		}
		return names, bare
	}
	for name := range cursor.Members {
		cursor.Value()
		names = append(names, name)
	}
	isMaxwells := func(name string) bool { return strings.HasPrefix(name, "pk.") }
	if slices.ContainsFunc(names, isMaxwells) { // it names the database and the table too
		names = slices.DeleteFunc(names, func(name string) bool { return !isMaxwells(name) })
		for i := range names {
			names[i] = strings.TrimPrefix(names[i], "pk.")
		}
	}
	return names, ""
}

// WithoutConnectSchema returns the payload of JSON around which Kafka Connect has put its schema, and any other text as it is.
func WithoutConnectSchema(text string) string {
	var cursor apijson.Cursor
	if cursor.Reset(text); cursor.Peek() != '{' {
		return text
	}
	payload, hasSchema := "", false
	for name := range cursor.Members {
		switch raw := cursor.Raw(); name {
		case "schema":
			hasSchema = true
		case "payload":
			payload = raw
		default:
			return text
		}
	}
	if !hasSchema || payload == "" || cursor.Finish() != nil {
		return text
	}
	return payload
}

func (j rowJudge) isReadFrom(slot int, name string) bool {
	return strings.HasSuffix("."+j.columnOf(slot), "."+name)
}

// isInKey reports whether a field is a part of the record's key. primarykey.go says what that proves.
func (j rowJudge) isInKey(slot int) bool {
	if j.envelope.isMaxwell() || j.envelope.isCanal() { // they send a change of it as any other update
		return false
	}
	names, bare := j.delivery.keyColumns()
	return equalsBareKey(j.inputs[slot].Value, bare) || slices.ContainsFunc(names, func(name string) bool { return j.isReadFrom(slot, name) })
}

// isKeyedBy reports whether all records for one of a table's rows have the same key, and so the same partition.
func (j rowJudge) isKeyedBy(o *fedObject) bool {
	fixed := slices.Clone(o.key)
	for n, test := range o.tests {
		if test.Op == schema.In && len(test.Strings)+len(test.Ints)+len(test.Bools) == 1 && j.slotOf(test.Field) != noSlot {
			fixed = append(fixed, o.slots[n]...)
		}
	}
	names, bare := j.delivery.keyColumns()
	isFree := func(name string) bool {
		return !slices.ContainsFunc(fixed, func(slot int) bool { return j.isReadFrom(slot, name) })
	}
	isWholeKey := func(slot int) bool { return j.columnOf(slot) == KeyColumn || equalsBareKey(j.inputs[slot].Value, bare) }
	return !o.hasDerivedKey && (len(names) > 0 && !slices.ContainsFunc(names, isFree) || slices.ContainsFunc(o.key, isWholeKey))
}

// tellsChangesApart reports whether a connector's column has another value in each change of one row.
func tellsChangesApart(column string) bool {
	return slices.Contains([]string{"lsn", "changelsn", "pos", "position", "rsid"}, connectorsName(column))
}

// hasOwnID reports whether no other change of the current record's row has its ID. A snapshot's rows have no place of their own.
func (j rowJudge) hasOwnID() bool {
	return slices.ContainsFunc(j.idSlots, func(slot int) bool {
		column, in := j.columnOf(slot), &j.inputs[slot]
		isPlace := !in.IsAbsent() && !j.isOfRow(column) && (tellsChangesApart(column) || placeAsID.MatchString(in.Text()))
		return column == OffsetColumn || isPlace && j.change != Snapshot
	})
}

// logPosition returns what the current record says of its place in the database's log, or "" if that isn't enough to find it.
func (b *builder) logPosition() string {
	var parts []string
	isNamed := false
	for _, c := range b.clues {
		if c.key != placeKey && c.key != placeDetailKey || c.value.IsAbsent() {
			continue
		}
		if name := connectorsName(c.name); tellsChangesApart(name) || slices.Contains([]string{"file", "row", "scn", "ssn", "commitlsn"}, name) {
			parts, isNamed = append(parts, c.value.String()), isNamed || tellsChangesApart(name)
		}
	}
	if !isNamed {
		return ""
	}
	return strings.Join(parts, ":")
}

// changeID tells the current change from all others of its row. If the record names its place in the log, a resend has the same.
func (j rowJudge) changeID() string {
	place := j.logPosition()
	if place == "" && j.hasOwnID() {
		place = j.event.ID
	}
	if j.delivery != nil && (place == "" || j.change == Snapshot) {
		place = j.delivery.String()
	}
	return place + "/" + string(j.change)
}

// isLogsTime reports whether a column has the time that the database's log gives the current change.
func (b *builder) isLogsTime(column string) bool {
	isUnprefixed := b.envelope.isUnprefixed() && respeltKey(column) == unprefixedKey
	return isUnprefixed || !b.isOfRow(column) && slices.Contains([]string{"tsms", "tsus", "tsns", "ts", "es", "time"}, connectorsName(column))
}

// isInFullSnapshot reports whether the current record is a row of a snapshot during which the connector sends no changes.
func (b *builder) isInFullSnapshot(headers Headers) bool {
	return b.change == Snapshot && !b.envelope.isMaxwell() && !strings.EqualFold(cmp.Or(b.envelope.text(snapshotKey), headers.Snapshot), "incremental")
}

// LogEntry is what a change record shows of its connector's progress.
type LogEntry struct {
	isChange, isSnapshot, endsSnapshot bool
	place                              string // of a snapshot
	// insertedIn or deletedIn names the transaction, if the row's ID has several columns, one of which may decide its partition.
	insertedIn, deletedIn string
}

// LogEntry describes the last record. It is the zero value unless that is a row's change, or a snapshot's row.
func (d *Decoder) LogEntry() LogEntry {
	b, headers := d.json.builder, d.headers
	if !b.isInFullSnapshot(headers) {
		entry := LogEntry{isChange: slices.Contains(rowKinds, b.change)}
		switch b.change {
		case Insert:
			entry.insertedIn = b.movingTransaction()
		case Delete:
			entry.deletedIn = b.movingTransaction()
		default:
		}
		return entry
	}
	return LogEntry{isSnapshot: true, endsSnapshot: cmp.Or(b.envelope.text(snapshotKey), headers.Snapshot) == "last", place: b.logPosition()}
}

// LoggedAt returns the time that Debezium's source gives the last record, or else its ChangeTime if it is an insert, or 0.
func (d *Decoder) LoggedAt() int64 {
	for _, c := range d.json.clues {
		if (c.key == placeKey || c.key == placeDetailKey) && (c.name == "ts_ms" || c.name == "__source_ts_ms") && c.value.Kind() == api.KindInt {
			return c.value.Int()
		}
	}
	if d.json.change == Insert || d.json.isLogsTime(d.json.columnOf(d.json.timeSlots[0])) {
		return d.ChangeTime()
	}
	return 0
}

// movingTransaction returns the current change's transaction in PostgreSQL, if a row that changes its partition could count twice.
func (b *builder) movingTransaction() string {
	hasSeveral := len(b.idSlots) > 1 || slices.Contains(b.IDFrom, KeyColumn)
	if !hasSeveral || !b.feedsOthers || b.counts(Delete) || b.isConfirmed(ambiguity{movedRow, noSlot}) {
		return ""
	}
	for _, c := range b.clues {
		if (c.key == placeKey || c.key == placeDetailKey) && strings.HasSuffix(strings.ToLower(c.name), "txid") {
			return c.value.String()
		}
	}
	return ""
}

// DependsOnEarlier reports whether BreaksFrom or MayBeMovedBy can hold.
func (e LogEntry) DependsOnEarlier() bool { return e.isSnapshot || e.insertedIn != "" }

// MayBeMovedBy reports whether the entry and the one before it may be one update, which has moved its row to another partition of the table.
// Debezium marks no such pair.
func (e LogEntry) MayBeMovedBy(earlier LogEntry) bool {
	return e.insertedIn != "" && e.insertedIn == earlier.deletedIn
}

// MayMoveRow reports whether the entry is a delete that may be the first half of such an update.
func (e LogEntry) MayMoveRow() bool { return e.deletedIn != "" }

// HasSeveralColumns takes a record's key as JSON.
func HasSeveralColumns(key string) bool {
	names, _ := (&Delivery{Key: key}).keyColumns()
	return len(names) > 1
}

// MovedRowLacks follows a Decode that gave a valid event. It lists the objects that count it twice if its row has since been moved.
func (d *Decoder) MovedRowLacks() []Lack {
	d.DoubtMove()
	moved := d.json.valueOf(ambiguity{movedRow, noSlot})
	return slices.DeleteFunc(d.Lacks(), func(l Lack) bool { return l.Value != moved })
}

// DoubtMove has Lacks report that the last record may be such an insert.
func (d *Decoder) DoubtMove() {
	j := d.json
	inRow := slices.DeleteFunc(slices.Clone(j.idSlots), func(slot int) bool { return !j.isOfRow(j.columnOf(slot)) && !IsWithin(j.columnOf(slot), KeyColumn) })
	if len(inRow) > 1 || slices.Contains(j.IDFrom, KeyColumn) {
		j.raise(movedRow, noSlot, "")
	}
}

// BreaksFrom reports whether the connector has begun a snapshot since an earlier entry. It does so when it has lost its place in the log.
func (e LogEntry) BreaksFrom(earlier LogEntry) bool {
	return e.isSnapshot && (earlier.isChange || earlier.isSnapshot && (earlier.endsSnapshot || earlier.place != e.place))
}
