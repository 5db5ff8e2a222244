package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// Change is what a change record, from a database's log, says of its row.
type Change string

// The kinds of change. A snapshot's record gives a row as it stood when the connector started.
const (
	NoChange Change = "" // the record is an ordinary event
	Insert   Change = "insert"
	Snapshot Change = "snapshot"
	Update   Change = "update"
	Delete   Change = "delete"

	marker        Change = "marker"   // it has no row, as the record of an ALTER TABLE
	truncate      Change = "truncate" // it removes all rows, or some that it doesn't name
	unknownChange Change = "unknown"
	unknownOp     Change = "unknown op" // it looks like Debezium's envelope, but may be an ordinary event
)

// rowKinds are the kinds that --changes may list.
var rowKinds = []Change{Insert, Update, Delete, Snapshot}

// NoEventError is the error for a change record that the mapping doesn't count.
type NoEventError struct {
	Change   Change
	keepsID  bool
	isOfRows bool // it only removes rows from tables, or flags them
	// InDoubt says that it may matter after all: it is an update that lacks a part of its ID, or changes a value that objects
	// use, and Decode has returned the event too. Or a table may need it. Lacks then applies.
	InDoubt bool
}

func (e NoEventError) Error() string {
	if e.keepsID {
		return "it is an update that leaves its row's ID as it was"
	}
	if e.isOfRows {
		return "it leaves no row, and only tables follow it"
	}
	if e.Change == marker || e.Change == truncate {
		return "it is a change log's marker, which has no row"
	}
	return fmt.Sprintf("it is a change record of the kind %s, which --changes doesn't list", e.Change)
}

var (
	// ErrUnreadRows says that a record may hold sound events, which can't be read.
	ErrUnreadRows = errors.New("the record's rows can't be read")
	// ErrUnfitMapping says that the mapping would misread every record of this form.
	ErrUnfitMapping = errors.New("the mapping doesn't fit these change records")
)

func debeziumChange(op string) Change {
	switch op {
	case "c":
		return Insert
	case "r":
		return Snapshot
	case "u":
		return Update
	case "d":
		return Delete
	case "t":
		return truncate
	case "m": // a message that an application wrote to PostgreSQL's log
		return marker
	}
	return NoChange
}

// clue is a member by which a change record may be recognised.
type clue struct {
	prefix   string // the path of its object and a dot, or "" at the top
	key      string
	name     string // the key as the record spells it
	value    api.Value
	leads    bool // the column lies inside this member
	opened   bool // the mapping reads inside this member
	ignored  bool // by Ignore
	elements int  // of an array that the mapping reads inside
	respelt  bool // its name is not the connector's own spelling; see respelt.go
	inUnion  bool // see wrapped.go
	unread   bool // its members can't be read by name, as in a list or a Parquet map
}

// isOfUnwrapped reports whether ExtractNewRecordState has added the member.
func (c clue) isOfUnwrapped() bool {
	name := clueKey(c.name)
	isCommon := slices.Contains([]string{"__name", "__schema", "__file", "__row"}, name) // loaders and serializers add these too
	return c.key == "__deleted" && c.value != api.CompositeValue() || strings.HasPrefix(name, "__source_") ||
		(c.key == placeKey || c.key == placeDetailKey) && strings.HasPrefix(name, "__") && !isCommon
}

// isTelltale reports whether a key marks some kind of change record. The other clues are common in ordinary events.
func isTelltale(key string) bool {
	switch key {
	case "op", "__op", "__deleted", "iodebeziumop", "isDdl", "database":
		return true
	}
	return false
}

// clueKey spells a key that only a connector writes in small letters, since some warehouses export names in capitals.
// Other keys keep their case, or more ordinary events would pass for change records.
func clueKey(key string) string {
	if lower := strings.ToLower(key); strings.HasPrefix(lower, "__") || strings.HasPrefix(lower, "iodebezium") {
		return lower
	}
	return key
}

// envelopeKeys are the members of the connectors' envelopes that tell the kind of a change.
var envelopeKeys = []string{"op", "isDdl", "database", "before", "after", "source", "table", "type", "data", "old", "xid", "sql", "message"}

// cluesIn returns the clues among the parts of a path, from some byte on. A change record may be at the top, or be any
// object that the mapping opens, such as the payload of Kafka Connect's envelope.
func (p *plan) cluesIn(path string, from int) (clues []clue) {
	for {
		name, _, leads := strings.Cut(path[from:], ".")
		key := clueKey(name)
		meant, respelt := key, !isTelltale(key) && !slices.Contains(envelopeKeys, key)
		if respelt {
			meant = respeltKey(name)
		}
		if meant != "" && (from == 0 || p.opens(path[:from-1])) {
			member := path[:from+len(name)]
			clues = append(clues, clue{
				prefix: path[:from], key: meant, name: name, value: api.CompositeValue(), leads: leads, respelt: respelt,
				opened: p.opens(member), ignored: slices.Contains(p.Ignore, member),
			})
		}
		if !leads {
			if key := placeClue(path[:from], key); key != "" {
				clues = append(clues, clue{key: key, name: name})
			} else if key := placeClue(strings.ToLower(path[:from]), strings.ToLower(name)); key != "" {
				clues = append(clues, clue{key: key, respelt: true})
			}
			if prefix, found := cutSnapshotMember(path[:from] + key); found {
				clues = append(clues, clue{prefix: prefix, key: snapshotKey})
			} else if prefix, found := cutRespeltSnapshotMember(path[:from], name); found {
				clues = append(clues, clue{prefix: prefix, key: snapshotKey, respelt: true})
			}
			return append(clues, p.unionClues(path)...)
		}
		from += len(name) + 1
	}
}

// snapshotKey is the key of the clue by which Debezium marks a snapshot's rows, whatever their op is.
const snapshotKey = "source.snapshot"

// cutSnapshotMember returns the prefix of the envelope, if a path may be that member: as it is, unwrapped, or of a CloudEvent.
func cutSnapshotMember(path string) (prefix string, found bool) {
	for _, member := range []string{snapshotKey, "__source_snapshot", "__snapshot", "iodebeziumsnapshot"} {
		if prefix, found := strings.CutSuffix(path, member); found {
			return prefix, true
		}
	}
	return "", false
}

// noteClues enters the clues of a column that has this value in the current record.
func (b *builder) noteClues(clues []clue, value api.Value) {
	for _, c := range clues {
		if !c.leads {
			c.value = value
		}
		b.clues = append(b.clues, c)
	}
}

// markUnread follows noteClues for a list or a map, whose clues begin at first.
func (b *builder) markUnread(first int) {
	for i := first; i < len(b.clues); i++ {
		b.clues[i].unread = !b.clues[i].leads
	}
}

// envelope is an object that may describe a change.
type envelope struct {
	clues   []clue
	prefix  string
	respelt bool // respelt clues count too
}

func (e envelope) takes(c clue) bool { return e.respelt || !c.respelt }

func (e envelope) find(key string) (clue, bool) {
	var first clue
	found := false
	for _, c := range e.clues {
		switch {
		case c.key != key || c.prefix != e.prefix || !e.takes(c):
		case c.inUnion && !c.value.IsAbsent():
			return c, true
		case !found:
			first, found = c, true
		}
	}
	return first, found
}

func (e envelope) has(key string) bool {
	_, found := e.find(key)
	return found
}

func (e envelope) text(key string) string {
	c, _ := e.find(key)
	return c.value.String()
}

func (e envelope) hasObject(key string) bool {
	c, _ := e.find(key)
	return c.value == api.CompositeValue() || startsWithJSON(c.value.Text())
}

// hasRow takes a null for a row too, but not a plain value such as a balance before and after.
func (e envelope) hasRow(key string) bool {
	c, found := e.find(key)
	return found && (c.value.IsAbsent() || e.hasObject(key))
}

// isReadForItsRow reports whether the mapping reads inside before or after.
func (e envelope) isReadForItsRow() bool {
	before, _ := e.find("before")
	after, _ := e.find("after")
	return before.opened || after.opened
}

func (e envelope) isCanal() bool { return e.has("isDdl") && e.has("type") }

func (e envelope) isMaxwell() bool { return e.has("database") && e.has("table") && e.has("data") }

func (e envelope) isDebezium() bool {
	isPlain := func(key string) bool { return e.has(key) && !e.hasRow(key) }
	hasRows := e.hasObject("after") || e.hasObject("before") || (e.has("after") || e.has("before")) && (e.hasObject("source") || e.isReadForItsRow())
	return e.has("op") && (hasRows && !isPlain("after") && !isPlain("before") || e.hasObject("source") && e.opChange() == marker)
}

// mayBeOrdinary reports whether an ordinary event explains the record as well: its names are respelt, the mapping reads nothing of its row,
// or it has Maxwell's common names and none of its own.
func (e envelope) mayBeOrdinary() bool {
	data, _ := e.find("data")
	hasMaxwellsMarks := e.has("xid") || e.has("old") || e.text("type") == "bootstrap-insert" || e.isCanal()
	isUnproven := e.isDebezium() && !e.isReadForItsRow() || e.isMaxwell() && (!data.opened || !hasMaxwellsMarks)
	return e.respelt || isUnproven && !e.has("__op") && !e.has("__deleted") && !e.has("iodebeziumop")
}

// opChange gives what op means in Debezium's envelope. Ordinary events have "m" too, but no message beside it.
func (e envelope) opChange() Change {
	if change := debeziumChange(e.text("op")); change != marker || e.hasObject("message") {
		return change
	}
	return NoChange
}

// hasUnreadOp reports whether an unwrapped record's __op has a value that is none of Debezium's codes, and so may mean any kind of change.
func (e envelope) hasUnreadOp() bool {
	op, _ := e.find("__op")
	return !op.ignored && !op.value.IsAbsent() && debeziumChange(e.text("__op")) == NoChange
}

// hasUnreadSource reports whether the source in Debezium's envelope has members that can't be read. They may mark a snapshot's
// row, or give the place in the log by which the update of a primary key is found.
func (e envelope) hasUnreadSource() bool {
	source, _ := e.find("source")
	return source.unread && !source.ignored && e.isDebezium() && e.isReadForItsRow()
}

// column returns the path of a member, as the record spells it.
func (e envelope) column(key string) string {
	c, _ := e.find(key)
	return e.prefix + c.name
}

func (e envelope) isTrue(key string) bool {
	isTrue, _ := readBoolMark(e.text(key))
	return isTrue
}

func marksSnapshot(mark string) bool {
	isSnapshot, _ := readSnapshotMark(mark)
	return isSnapshot
}

var rowChanges = map[string]Change{
	"insert": Insert, "update": Update, "delete": Delete,
	"bootstrap-insert": Snapshot, "bootstrap-start": marker, "bootstrap-complete": marker,
}

// change recognises the records of Debezium (in its envelope, unwrapped, or as CloudEvents), of Maxwell and of Canal.
func (e envelope) change() Change {
	kind := strings.ToLower(e.text("type"))
	op, _ := e.find("op")
	switch data, _ := e.find("data"); {
	case e.has("iodebeziumop"):
		return cmp.Or(debeziumChange(e.text("iodebeziumop")), unknownChange)
	case e.isTrue("__deleted"):
		return Delete
	case e.hasUnreadOp():
		return unknownOp
	case e.has("__op"):
		return debeziumChange(e.text("__op"))
	case e.isUnprefixed():
		return debeziumChange(e.text("op"))
	// Audit logs have these members too. Ignore settles only an unknown op, since it may also keep a known one out of a field.
	case e.isDebezium() && e.hasObject("source") && e.isReadForItsRow() && !op.ignored:
		return cmp.Or(e.opChange(), unknownOp)
	case e.isDebezium():
		return e.opChange()
	case e.isCanal() && (e.isTrue("isDdl") || data.value.IsAbsent() && rowChanges[kind] == NoChange):
		return e.statementChange()
	case e.isCanal():
		return cmp.Or(rowChanges[kind], unknownChange)
	case e.has("database") && e.has("sql") && (strings.HasPrefix(kind, "table-") || strings.HasPrefix(kind, "database-")):
		return e.statementChange()
	case e.isMaxwell():
		return rowChanges[kind]
	}
	return NoChange
}

// removesRows matches the kind or the text of a statement that takes rows from a table without a record for each.
var removesRows = regexp.MustCompile(`(?i)^(truncate|erase|rename|table-drop|database-drop)$|\b(truncate|drop\s+(table|database|partition)|exchange\s+partition|rename\s+(table|to))\b`)

// statementChange judges the record that Maxwell or Canal writes for a statement.
func (e envelope) statementChange() Change {
	if removesRows.MatchString(e.text("type")) || removesRows.MatchString(e.text("sql")) {
		return truncate
	}
	return marker
}

// Headers is what a stream's record says of its change outside its value.
type Headers struct {
	Op       string // Debezium's code for the operation
	Snapshot string // its source.snapshot
	// NewKey says that the row's primary key was updated, which Debezium sends as a delete and an insert.
	NewKey bool
	OldKey string // the primary key before that update, which may be a JSON object
}

func (h Headers) showChange() bool { return h.Op != "" || h.NewKey }

// recognise finds the envelope among a record's clues, and the kind of its change.
func recognise(e envelope, headers Headers) (envelope, Change) {
	change := NoChange
	for _, c := range e.clues {
		// The outer envelope decides, since its row may have columns of the same names.
		if !isTelltale(c.key) || !e.takes(c) || change != NoChange && (c.prefix == e.prefix || !strings.HasPrefix(e.prefix, c.prefix)) {
			continue
		}
		other := envelope{e.clues, c.prefix, e.respelt}
		if found := other.change(); found != NoChange || change == NoChange {
			e, change = other, found
		}
	}
	change = cmp.Or(change, debeziumChange(headers.Op))
	if headers.NewKey && (change == Insert || change == NoChange) {
		change = Update
	}
	if change == Insert && (marksSnapshot(e.text(snapshotKey)) || marksSnapshot(headers.Snapshot)) { // the transform ReadToInsertEvent changes only the op
		change = Snapshot
	}
	return e, change
}

// checkChange returns nil if the current record is an event. columnOf names the column that has filled a slot.
func (b *builder) checkChange(headers Headers, columnOf func(slot int) string) error {
	b.noteFolderClues()
	b.noteSourceText()
	e, change := recognise(envelope{clues: b.clues}, headers)
	if err := b.checkBoolMarks(e, change); err != nil {
		return err
	}
	if change == NoChange {
		e, change = recogniseRespelt(b.clues)
	}
	b.envelope, b.change, b.idChange = e, change, idDiffers
	b.raised, b.changedParts, b.hidesEarlierID = b.raised[:0], b.changedParts[:0], false
	b.raiseSendTimes(headers, columnOf)
	if change != NoChange && !e.respelt || b.hasConnectSchema {
		b.evenOutColumns()
	}
	b.findUnavailable()
	// An insert that has only __deleted passes for an ordinary event. So does an update, so that is a mark only if both count alike.
	b.isMarked = change != NoChange || b.counts(Insert) == b.counts(Update) &&
		slices.ContainsFunc(b.clues, func(c clue) bool { return c.key == "__deleted" && c.value != api.CompositeValue() })
	if b.isMarked {
		b.effects.changes.mark()
	}
	switch data, _ := e.find("data"); {
	case change == NoChange:
		return nil
	case change == unknownChange:
		return fmt.Errorf("%w: it is a change record of an unknown kind", ErrUnreadRows)
	case change == unknownOp:
		op := "op"
		if e.has("__op") {
			op = "__op"
		}
		return fmt.Errorf("%w: it looks like a change record, but %s is no known kind of change. If it is an ordinary event, give --ignore %s. "+
			"If not, write its kind as Debezium does: c, u, d or r",
			ErrUnreadRows, api.Quote(e.text(op)), argument(e.column(op)))
	case (change == Insert || change == Delete) && e.hasUnreadSource() && (b.counts(Insert) != b.counts(Snapshot) || b.counts(Insert) != b.counts(Update)):
		return fmt.Errorf("%w: %s is a list, a map or text that is not JSON, so a snapshot's row or the update of a primary key may pass for an insert. "+
			"Write it as an object, as JSON text, or as a column for each member. If every record with the op c is a new row, give --ignore %[2]s",
			ErrUnfitMapping, argument(e.column("source")))
	case !b.counts(change) && len(b.Changes) == 0 && slices.Contains(rowKinds, change) && !headers.showChange() && e.mayBeOrdinary():
		return b.errRespelt(change)
	case !b.counts(change):
		return NoEventError{Change: change}
	case data.elements > 1:
		return fmt.Errorf("%w: it has %d, and a record is one event. Have the connector write one row in each", ErrUnreadRows, data.elements)
	}
	if err := b.checkEnvelopeUnused(e, headers, columnOf); err != nil || change != Update {
		return err
	}
	if b.idChange = b.compareIDs(e, headers, columnOf); b.idChange == idStays {
		return NoEventError{Change: Update, keepsID: true}
	}
	return nil
}

// counts reports whether change records of a kind are events.
func (p *plan) counts(change Change) bool {
	return slices.Contains(p.Changes, string(change)) || len(p.Changes) == 0 && (change == Insert || change == Snapshot && p.isOfSnapshot())
}

// times returns the columns that say when the connector sent a change, and the one that says when it was made.
func (e envelope) times(headers Headers) (sent []string, made string) {
	var members []string
	switch {
	case e.has("iodebeziumop"):
		made = "time"
	case e.has("__op") || e.has("__deleted") || e.isUnprefixed() || headers.showChange() && !e.isDebezium():
		sent = []string{HeadersColumn + ".__ts_ms", HeadersColumn + ".__ts_us", HeadersColumn + ".__ts_ns"}
		members, made = []string{"__ts_ms", "__ts_us", "__ts_ns"}, "__source_ts_ms"
	case e.isDebezium() && e.hasObject("source"):
		members, made = []string{"ts_ms", "ts_us", "ts_ns"}, "source.ts_ms"
	case e.isDebezium() && !e.isReadForItsRow() && !headers.showChange():
		return nil, "" // an ordinary event may have such members, and no other time
	case e.isDebezium():
		made = "source.ts_ms"
	case e.isCanal():
		members, made = []string{"ts"}, "es"
	case e.isMaxwell():
		members, made = []string{"push_ts"}, "ts"
	}
	for _, member := range members {
		sent = append(sent, e.prefix+member)
	}
	return append(sent, TimestampColumn), e.prefix + made
}

// isOneOf reports whether a column has one of the names that a connector writes.
func (e envelope) isOneOf(column string, names ...string) bool {
	if key, found := strings.CutPrefix(column, e.prefix); found {
		column = e.prefix + clueKey(key)
	}
	return slices.ContainsFunc(names, func(name string) bool { return column == name || e.respelt && fold(column) == fold(name) })
}

// placeAsID matches the ID that Debezium gives a CloudEvent from MySQL, MariaDB or PostgreSQL.
var placeAsID = regexp.MustCompile(`^name:.*;(file:.*;pos|lsn):`)

// isOnlyPlace reports whether the current change's ID says only where it is in the log, or when. All rows of one statement may share that.
func (b *builder) isOnlyPlace(e envelope, headers Headers, columnOf func(slot int) string) bool {
	hasPlace := false
	for _, slot := range b.idSlots {
		column := columnOf(slot)
		isPlace := (e.has("iodebeziumop") || headers.Op != "") && placeAsID.MatchString(b.inputs[slot].Text())
		if !isPlace && (column == b.plainIDColumn || !namesPlace(column) && !namesTable(column)) {
			b.plainIDColumn = column
			return false
		}
		if !isPlace && b.isOfRow(column) {
			return false
		}
		hasPlace = hasPlace || isPlace || namesPlace(column)
	}
	return hasPlace
}

// checkEnvelopeUnused refuses a mapping that takes what the connector says of its own work for a fact about the row.
func (b *builder) checkEnvelopeUnused(e envelope, headers Headers, columnOf func(slot int) string) error {
	sendTimes, changeTime := e.times(headers)
	if b.feedsOthers && !e.respelt && b.isOnlyPlace(e, headers, columnOf) {
		return fmt.Errorf("%w: %s is a place in the database's log, which the rows of one statement or one COPY may share, so they would count as one. "+
			"Name the table's primary key with --id-from", ErrUnfitMapping, columnOf(b.idSlots[0]))
	}
	for i := range b.slots[:b.firstDropped] {
		switch column, s := columnOf(i), &b.slots[i]; {
		case slices.Contains(b.timeSlots, i) && e.isOneOf(column, sendTimes...) && !s.verbatim:
			return fmt.Errorf("%w: %s is when the connector sent the change, so one that it sends again would count twice. "+
				"Take the time from the row, or give --rename %s. If the record has no other time, --verbatim time accepts this one, and that risk", ErrUnfitMapping, column, argument(changeTime+"=time"))
		case slices.Contains(b.idSlots, i) && e.isCanal() && e.isOneOf(column, e.prefix+"id") && (!e.respelt || e.hasObject("data")):
			return fmt.Errorf("%w: %s numbers Canal's batches, so different rows would count as one. Name the table's key, as --id-from %sdata.0.COLUMN",
				ErrUnfitMapping, column, e.prefix)
		case b.change == Snapshot && b.feedsOthers && slices.Contains(b.timeSlots, i) && b.isLogsTime(column) && !s.verbatim && !e.respelt:
			return fmt.Errorf("%w: in a snapshot's row, %s is when the connector read it, so old events would count as new. Take the time from the row, "+
				"or leave snapshot out of --changes and import those rows. If the topic feeds only tables, say so with --carries", ErrUnfitMapping, column)
		case s.field != nil && len(s.columns) == 0 && (e.isCanal() || e.has("database")) && e.isOneOf(column, e.prefix+"type"):
			return fmt.Errorf("%w: %s is the kind of change, and no column of the row. Give --ignore %[2]s, or --set %s=VALUE. If you mean that value, give --rename %[2]s=%[3]s",
				ErrUnfitMapping, column, s.name)
		}
	}
	return nil
}

// passOver deals with a file's record that checkChange has refused. A file of snapshot rows or updates may be the only
// copy of those rows, so they are bad until --changes says which kinds count.
func (w *worker) passOver(line int, text string, refusal error) {
	w.notePlace(line)
	switch noEvent, isNoEvent := errors.AsType[NoEventError](refusal); {
	case errors.Is(refusal, ErrUnfitMapping):
		w.fatal = cmp.Or(w.fatal, fmt.Errorf("line %d: %w", line, refusal))
	case noEvent.Change == truncate && w.feedsTables && !w.confirmsTableDoubt(emptiedTable):
		w.addUnreadable(line, text, errors.New(tableDoubts[emptiedTable].explanation))
	case isNoEvent && (noEvent.Change == marker || noEvent.Change == truncate || len(w.Changes) > 0):
		w.survey.skipped++
	case isNoEvent && w.isOfSnapshot():
		w.addUnreadable(line, text, fmt.Errorf("is a change record of the kind %s, and a load takes only a table's rows: export the table, or leave the changes to a consumer", noEvent.Change))
	case isNoEvent:
		w.addUnreadable(line, text, fmt.Errorf("is a change record of the kind %s: to skip such records, as a consumer does, give --changes insert; "+
			"to count them, --changes insert,%[1]s", noEvent.Change))
	default:
		w.addUnreadable(line, text, refusal)
	}
}
