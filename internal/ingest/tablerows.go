package ingest

import (
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A record that may concern a table sets a row, removes a row, or flags the table. judgeTables decides which, for every record that can
// be read. The exceptions are markers that change no row, such as ALTER TABLE, an update that changes nothing that objects use, and the
// rows of an incremental snapshot, beside which the connector goes on sending every change.
//
// A table follows the database's if updates or deletes count. It then needs four things of a change:
//
//   - The row before it, as far as that decides the table's key and its `where`. oldrow.go says what is believed of that.
//   - The time that the database's log gives it, by which it meets a load.
//   - An order among the changes of its key, which only one partition has. The consumer keeps to that order whatever the times are.
//   - An ID of its own. If only tables take the record, it gets one here.

// Removal deletes a table's row, and feeds no other object.
type Removal struct {
	Target
	// Row has the entity's key, and an ID that is the same in a resend of the record.
	Row schema.Row

	object *fedObject
	scope  scope // ownEntity if the record's event has that key
}

// tableEffects is what the current record does to tables, beside its event.
type tableEffects struct {
	removals  []Removal
	doubts    []Lack
	isOrdered bool // see Decoder.IsOrdered
	areAlone  bool // see Decoder.OnlyTables
}

func (r *tableEffects) reset() { *r = tableEffects{removals: r.removals[:0], doubts: r.doubts[:0]} }

// followsRows reports whether tables follow the rows of the database's.
func (p *plan) followsRows() bool {
	return (p.counts(Update) || p.counts(Delete)) && !slices.Contains(p.Verbatim, ChangeMark)
}

// rowJudge looks at the current record of a builder.
type rowJudge struct {
	*builder
	event    *api.Event
	row      schema.Row
	columnOf func(slot int) string
	headers  Headers
	delivery *Delivery   // nil in a file
	walker   *jsonWalker // likewise
}

// judgeTables fills j.tables. It takes the error of the record's reading, and returns the one that holds. The record has been built,
// unless that is a NoEventError.
func (j rowJudge) judgeTables(err error) error {
	skipped, isSkipped := errors.AsType[NoEventError](err)
	switch isOrdinary := j.change == NoChange || j.envelope.respelt && !j.leavesChangesOut(); {
	case !j.feedsTables && j.change != Delete, j.change == marker, skipped.keepsID:
	case j.change == truncate:
		j.doubtFedTables(emptiedTable)
	case isSkipped:
		j.judgeSkipped()
	case isOrdinary:
		j.judgeOrdinary(err)
	case j.followsRows():
		return j.judgeChange(err)
	}
	return err
}

// judgeSkipped is for a change of a kind that doesn't count.
func (j rowJudge) judgeSkipped() {
	kind := skippedChange
	if j.change == Snapshot && len(j.Changes) > 0 {
		kind = missedChanges
	}
	if !j.feedsTables || len(j.Changes) > 0 && !j.followsRows() || kind == missedChanges && !j.isInFullSnapshot(j.headers) {
		return
	}
	_ = j.build(j.event, nil, j.row) // what can be read is enough
	var old oldRow
	if j.change == Delete {
		old = j.readOldRow()
	}
	isUnknown := func(slot int) bool { return j.isUnknown(slot) || old.isInDoubt(slot) }
	for i := range j.objects {
		if o := &j.objects[i]; o.isFed && isTable(*o) && o.mayTake(j.row, isUnknown) {
			j.doubtObject(o, kind, allEntities)
		}
	}
}

// judgeOrdinary is for a record of no connector's. In a topic of keyed rows and tombstones, only its offset tells it from the one before.
func (j rowJudge) judgeOrdinary(err error) {
	hasPart := func(within string) bool {
		return slices.ContainsFunc(j.idSlots, func(slot int) bool { return IsWithin(j.columnOf(slot), within) })
	}
	hasTombstones := j.Tombstone != "" && j.Tombstone != SkipTombstones
	if err != nil || j.delivery == nil || !hasTombstones && !hasPart(TimestampColumn) || !j.isTakenByTable() {
		return
	}
	j.tables.isOrdered = hasTombstones
	switch {
	case hasPart(OffsetColumn), hasPart(HeadersColumn) && !hasPart(TimestampColumn):
	case j.mayFeedOthers(j.isUnknown):
		j.doubtTakers(reusedID)
	default:
		j.setID(j.event.ID + "/" + j.delivery.String())
	}
}

// judgeChange is for a change that counts.
func (j rowJudge) judgeChange(err error) error {
	j.ruleOutKeyColumns()
	var old oldRow
	if j.change == Delete || j.change == Update && !j.headers.NewKey { // the delete before it has removed the row of an old primary key
		old = j.readOldRow()
	}
	isUnknown := func(slot int) bool { return j.isUnknown(slot) || j.change == Delete && old.unknown.has(slot) }
	isShared := j.mayFeedOthers(isUnknown)
	if j.change == Delete && j.doubtBlankKeys(old) {
		return j.dropEvent(nil)
	}
	if j.feedsTables && old.row != nil {
		j.removeOldRows(old, isShared)
	}
	if len(j.tables.removals)+len(j.tables.doubts) == 0 && !j.isTakenByTable() {
		return err
	}
	j.tables.isOrdered, j.tables.areAlone = true, !isShared
	j.checkTimeAndOrder()
	if _, isKeyless := errors.AsType[KeylessError](err); isKeyless || !isShared && j.change == Delete && (err != nil || !j.deletesByEvent()) {
		return j.dropEvent(err)
	}
	switch {
	case err != nil, j.delivery == nil && j.logPosition() == "":
	case !isShared:
		j.makeOwnEvent()
	case !j.hasOwnID() && j.counts(Delete):
		j.doubtTakers(reusedID)
	case j.counts(Delete) && (j.headers.NewKey || j.change == Delete && len(j.tables.removals) > 0): // the update of a primary key is a delete and an insert in one place
		j.setID(j.event.ID + "/" + string(j.change))
	}
	j.doubtAmbiguousRemovals()
	return err
}

// doubtBlankKeys flags the objects that would take a delete under a key that it may not have had, and reports whether there are any.
func (j rowJudge) doubtBlankKeys(old oldRow) bool {
	isMisled := func(o fedObject) bool { return o.tests.Matches(j.row) && slices.ContainsFunc(o.key, old.unknown.has) }
	if !slices.ContainsFunc(j.objects, isMisled) {
		return false
	}
	for i := range j.objects {
		if o := &j.objects[i]; o.isFed && o.mayTake(j.row, old.isInDoubt) {
			j.doubtObject(o, unknownOldRow, allEntities)
		}
	}
	return true
}

// removeOldRows removes the row before an update or a delete from each table that had it, unless the event replaces it there.
// The record's key doesn't show that a table had it: with message.key.columns, a row outside the `where` may share that key.
func (j rowJudge) removeOldRows(old oldRow, isShared bool) {
	hasUnknown := func(slots []int) bool { return slices.ContainsFunc(slots, old.unknown.has) }
	for i := range j.objects {
		o := &j.objects[i]
		if !o.isFed || !isTable(*o) || !o.mayTake(old.row, old.isInDoubt) {
			continue
		}
		key, of := o.tests[:o.keyParts], allEntities
		if !slices.ContainsFunc(key, func(part schema.Condition) bool { return old.row[part.Field] != j.row[part.Field] }) {
			of = ownEntity
		}
		switch hasKey := !slices.ContainsFunc(o.key, old.unknown.has); {
		case !hasKey && j.change == Update && j.delivery == nil: // a file lacks the record's key, which may show that the row has kept its own
		case !hasKey:
			j.doubtObject(o, unknownOldRow, allEntities)
		case !key.Matches(old.row):
		case j.mayBeAnotherRow(o, old):
			j.doubtObject(o, unknownOldRow, of)
		case of == ownEntity && o.tests.Matches(j.row) && (j.change == Update || isShared && o.table.Deletes(j.row)):
		case o.tests.Matches(old.row) && !slices.ContainsFunc(o.slots, hasUnknown):
			j.tables.removals = append(j.tables.removals, Removal{Target{o.entity, o.id}, j.keyOf(o, old.row), o, of})
		default:
			j.doubtObject(o, unknownOldRow, of)
		}
	}
}

// deletesByEvent reports whether a delete's own event does what its removals would. If so, it takes their place.
func (j rowJudge) deletesByEvent() bool {
	deletes := func(o fedObject) bool { return o.tests.Matches(j.row) && o.table.Deletes(j.row) }
	sets := func(o fedObject) bool { return isTable(o) && o.tests.Matches(j.row) && !deletes(o) }
	if len(j.tables.removals) == 0 || slices.ContainsFunc(j.objects, sets) || slices.ContainsFunc(j.tables.removals, func(r Removal) bool { return !deletes(*r.object) }) {
		return false
	}
	j.tables.removals = j.tables.removals[:0]
	return true
}

// dropEvent leaves the record only its removals and its flags. It stays invalid if its removals would have no time.
func (j rowJudge) dropEvent(err error) error {
	if _, unreadable := j.time(); unreadable != nil && len(j.tables.removals) > 0 {
		return err
	}
	j.doubtAmbiguousRemovals()
	return NoEventError{Change: j.change, isOfRows: true}
}

// doubtAmbiguousRemovals flags each table whose removal has a key with two readings.
func (j rowJudge) doubtAmbiguousRemovals() {
	for _, a := range j.raised {
		for _, removal := range j.tables.removals {
			if o := removal.object; slices.Contains(o.key, a.slot) { // another row may be meant
				j.tables.doubts = append(j.tables.doubts, Lack{Value: j.valueOf(a.ambiguity), Entity: o.entity, Object: o.id, ambiguity: j.explain(a), isOfTable: true, isOfMapping: true})
			}
		}
	}
}

// checkTimeAndOrder flags the tables that the change concerns, if they may apply it out of turn.
func (j rowJudge) checkTimeAndOrder() {
	hasLogsTime := j.isLogsTime(j.columnOf(j.timeSlots[0])) || slices.Contains(j.Verbatim, "time")
	for i := range j.objects {
		o := &j.objects[i]
		removal := slices.IndexFunc(j.tables.removals, func(r Removal) bool { return r.object == o })
		if !isTable(*o) || removal < 0 && !o.tests.Matches(j.row) {
			continue
		}
		of := ownEntity
		if removal >= 0 {
			of = j.tables.removals[removal].scope
		}
		if !hasLogsTime {
			j.doubtObject(o, timeOfRow, of)
		}
		if j.delivery != nil && j.delivery.Partition > 0 && !slices.Contains(j.Verbatim, KeyColumn) && (of == allEntities || !j.isKeyedBy(o)) {
			j.doubtObject(o, splitKey, of)
		}
	}
}

// makeOwnEvent has a change that only tables take count, whatever its ID says. To apply it twice does no harm, but to skip it does.
func (j rowJudge) makeOwnEvent() {
	if j.idChange == idStaysInDoubt || j.idChange == idSeemsToStay {
		j.raiseUnavailable()
	}
	j.raised = slices.DeleteFunc(j.raised, func(a raisedAmbiguity) bool { return a.kind == changedValue || a.kind == unknownEarlierID })
	j.idChange, j.changedParts, j.hidesEarlierID = idDiffers, j.changedParts[:0], false
	if !j.hasOwnID() || j.headers.NewKey { // both halves of that update have one place
		j.setID(j.event.ID + "/" + j.changeID())
	}
}

func (j rowJudge) setID(id string) {
	j.event.ID, j.row[schema.EventID] = id, api.StringValue(id)
}

// keyOf returns a Removal's Row.
func (j rowJudge) keyOf(o *fedObject, old schema.Row) schema.Row {
	row := make(schema.Row, len(old))
	for _, part := range o.tests[:o.keyParts] {
		row[part.Field] = old[part.Field]
	}
	row[schema.EventID] = api.StringValue(j.changeID() + "/removes/" + o.name)
	return row
}

func (j rowJudge) isTakenByTable() bool {
	return slices.ContainsFunc(j.objects, func(o fedObject) bool { return isTable(o) && o.tests.Matches(j.row) })
}

// mayFeedOthers reports whether an object that is no table may take the record.
func (j rowJudge) mayFeedOthers(isUnknown func(slot int) bool) bool {
	return slices.ContainsFunc(j.objects, func(o fedObject) bool { return o.isFed && !isTable(o) && o.mayTake(j.row, isUnknown) })
}

func (j rowJudge) doubtTakers(kind ambiguityKind) {
	for i := range j.objects {
		if o := &j.objects[i]; isTable(*o) && o.tests.Matches(j.row) {
			j.doubtObject(o, kind, ownEntity)
		}
	}
}

// isUnknown reports whether a field's value can't be read, or has no column that the mapping does without.
func (j rowJudge) isUnknown(slot int) bool {
	return j.unreadable.has(slot) || j.columnOf(slot) == "" && !j.slots[slot].isGiven() && j.expected.has(slot) && !j.excuses(slot, j.row, false)
}

// Removals lists the rows that the last record deletes, beside those that its event does. It follows a Decode that gave a valid
// event or a NoEventError, and is good until the next.
func (d *Decoder) Removals() []Removal { return d.json.tables.removals }

// IsOrdered reports whether the last record must outrank those before it in its partition that have its key, whatever their times.
func (d *Decoder) IsOrdered() bool { return d.json.tables.isOrdered }

// NeedsKeys reports whether the decoder looks at Delivery.Key.
func (d *Decoder) NeedsKeys() bool {
	return d.json.counts(Delete) || d.json.counts(Update) && d.json.feedsTables
}

// judgeRow is judgeTables for a file's row. An import saves only events, so a row that needs more is bad.
func (w *worker) judgeRow(row *Row) {
	if w.change == NoChange {
		return
	}
	w.tables.reset()
	err := rowJudge{builder: w.builder, event: &row.Event, row: row.Values, columnOf: w.columnOf}.judgeTables(row.Err)
	if w.keepRows(); len(w.tables.doubts) > 0 {
		err = errors.New(w.tables.doubts[0].ambiguity)
	}
	row.Err = err
}
