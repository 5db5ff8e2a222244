package ingest

import (
	"errors"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// The update of a table's row is an event only if it gives the row another ID. So where updates count, each part of the ID
// has a second slot, for its value in the row before. So has each field that objects use, since skipping its change may lose an event.

// earlierRow is the name by which Mapping.Absent says that updates need no row before them, because each one changes the ID.
const earlierRow = "__before"

// laterRows maps each member that holds the row before an update to the member that holds the row after it.
var laterRows = map[string]string{"before": "after", "old": "data", "BEFORE": "AFTER", "OLD": "DATA", "Before": "After", "Old": "Data"}

func (p *plan) addEarlierSlots() {
	if !p.counts(Update) && !p.counts(Delete) {
		return
	}
	p.laterSlots = slices.Concat(p.idSlots, p.usedSlots)
	for _, i := range p.laterSlots {
		p.earlierSlots = append(p.earlierSlots, p.addSlot(p.slots[i].name, p.slots[i].kind, nil))
	}
	// Resolving a column counts as an effect of the mapping, and no record has had these yet.
	trial := *p
	trial.effects = newEffects(p.Mapping)
	for _, column := range p.Ignore {
		for _, f := range trial.earlierFeeds(column) {
			p.slots[p.laterSlots[slices.Index(p.earlierSlots, f.slot)]].ignoresUpdates = true
		}
	}
}

// earlierColumn is the inverse of laterColumn. It prefers after to data, since a CloudEvent has Debezium's envelope in its data.
func earlierColumn(column string) string {
	names := strings.Split(column, ".")
	for _, earlier := range []string{"before", "BEFORE", "Before", "old", "OLD", "Old"} {
		if i := slices.Index(names[:len(names)-1], laterRows[earlier]); i >= 0 {
			names[i] = earlier
			break
		}
	}
	return strings.Join(names, ".")
}

// laterColumn returns the column that has, after an update, what this one has before it. It returns "" if there is none, or if
// neither updates nor deletes count.
func (p *plan) laterColumn(column string) string {
	names := strings.Split(column, ".")
	i := slices.IndexFunc(names, func(name string) bool { return laterRows[name] != "" })
	if i < 0 || len(p.earlierSlots) == 0 {
		return ""
	}
	names[i] = laterRows[names[i]]
	return strings.Join(names, ".")
}

// holdsEarlierRow reports whether a column is to be read into as its later one is.
func (p *plan) holdsEarlierRow(column string) bool {
	later := p.laterColumn(column)
	return later != "" && p.opens(later)
}

// laterHolder is laterColumn for a table's column, such as one of JSON, inside which the mapping reads.
func (p *plan) laterHolder(column string) string {
	row := strings.TrimSuffix(column, ".0") // Canal lists its rows
	if !p.holdsEarlierRow(column) || laterRows[row[strings.LastIndexByte(row, '.')+1:]] != "" {
		return ""
	}
	return p.laterColumn(column)
}

// earlierFeeds returns the slots that a column feeds if it is in the row before an update. Ignore doesn't apply to those.
func (p *plan) earlierFeeds(column string) (feeds []feed) {
	later := p.laterColumn(column)
	if later == "" {
		return nil
	}
	for _, f := range p.resolve(later).feeds {
		if n := slices.Index(p.laterSlots, f.slot); n >= 0 {
			feeds = append(feeds, feed{p.earlierSlots[n], f.match})
		}
	}
	return feeds
}

// idChange is what an update does to its row's ID.
type idChange uint8

const (
	idDiffers idChange = iota
	idStays
	idMayStay // the record doesn't have the row before, or not all of its ID
	// idSeemsToStay is idStays for a row that lacks a part of its ID, which may have changed under another name. Such a
	// record is built like an event, to find its lacks, and is then skipped.
	idSeemsToStay
	// idStaysInDoubt is idStays for an ambiguous update, such as one of a value that objects use. It is built and skipped too.
	idStaysInDoubt
)

// skipsBuilt reports whether the current record, whose build gave this error, is an update to skip. It needs no key,
// and if its ID surely stays, no valid values.
func (b *builder) skipsBuilt(err error) bool {
	_, isKeyless := errors.AsType[KeylessError](err)
	return b.idChange == idStaysInDoubt || b.idChange == idSeemsToStay && (err == nil || isKeyless)
}

// compareIDs judges the current record, which is an update. columnOf names the column that has filled a slot.
func (b *builder) compareIDs(e envelope, headers Headers, columnOf func(slot int) string) idChange {
	if len(b.idSlots) == 0 || e.respelt && !b.leavesChangesOut() { // the last are ordinary events
		return idDiffers
	}
	// Maxwell and Canal list only the columns that have changed. Debezium gives the whole row, or none.
	listsChanges := b.namesOwnColumns && e.hasObject("old") && (e.isMaxwell() || e.isCanal())
	hasEarlier := listsChanges || slices.ContainsFunc(b.earlierSlots, func(slot int) bool { return !b.inputs[slot].IsAbsent() })
	isOutside := func(column string) bool {
		return column != "" && (!e.isInRow(column) || b.memberBesideRow(column) != "")
	}
	var differs, lacksEarlier, lacksPart bool
	unknownPart, changedParts := "", b.changedParts
	for n, i := range b.idSlots {
		column := columnOf(i)
		lacksPart = lacksPart || column == "" && !slices.Contains(b.Absent, b.slots[i].part)
		switch isListed, isChanged := b.compareWithEarlier(n, columnOf); {
		case slices.Contains(b.Uncompared, column):
		case IsWithin(column, KeyColumn) && headers.NewKey:
			return idDiffers
		case IsWithin(column, KeyColumn), isOutside(column) && namesTable(column):
		case isOutside(column) && namesChange(column):
			return idDiffers
		case isOutside(column):
			unknownPart = column
		case headers.NewKey && b.differsFromOldKey(e, i, column, headers.OldKey):
			return idDiffers
		case !isListed:
			lacksEarlier = lacksEarlier || !listsChanges && column != ""
		default: // a table has nulls for a row that its record doesn't have
			hasEarlier, differs = hasEarlier || b.namesOwnColumns, differs || isChanged
			if isChanged {
				changedParts = append(changedParts, n)
			}
		}
	}
	if differs && !listsChanges && b.hasBlankEarlierRow(columnOf) {
		differs, lacksEarlier = false, true
	}
	switch {
	case hasEarlier && differs, (!hasEarlier || lacksEarlier) && slices.Contains(b.Absent, earlierRow):
		b.changedParts, b.hidesEarlierID = changedParts, !hasEarlier || !differs
		b.noteKeptValues(listsChanges, columnOf)
		return idDiffers
	case !hasEarlier || lacksEarlier:
		b.hidesEarlierID = true // Absent may end this ambiguity's flag later, so a return needs a mark of its own
		column := ""
		if headers.NewKey {
			column = KeyColumn
		}
		b.raise(unknownEarlierID, noSlot, column)
		return idMayStay
	case unknownPart != "":
		b.raise(unknownEarlierID, noSlot, unknownPart)
		return idDiffers
	}
	for n := len(b.idSlots); n < len(b.laterSlots); n++ {
		column := columnOf(b.laterSlots[n])
		if isListed, isChanged := b.compareWithEarlier(n, columnOf); column != "" && !isOutside(column) && (isChanged || !isListed && !listsChanges) {
			b.raise(changedValue, b.laterSlots[n], column)
		}
	}
	switch {
	case lacksPart:
		return idSeemsToStay
	case len(b.raised) > 0:
		return idStaysInDoubt
	}
	return idStays
}

// hasBlankEarlierRow reports whether the row before an update may be just its primary key, with nulls in place of the other columns:
// it has no value but unchanged parts of the ID, though the row after it has some other.
func (b *builder) hasBlankEarlierRow(columnOf func(slot int) string) (isBlank bool) {
	for n, later := range b.laterSlots {
		column := columnOf(later)
		isInID := slices.ContainsFunc(b.idSlots, func(slot int) bool { return columnOf(slot) == column })
		_, isChanged := b.compareWithEarlier(n, columnOf)
		if !b.inputs[b.earlierSlots[n]].IsAbsent() && (isChanged || !isInID) {
			return false
		}
		isBlank = isBlank || isChanged && !isInID
	}
	return isBlank
}

// differsFromOldKey reports whether a part of the ID is a column of the row's primary key, and had another value in oldKey.
func (b *builder) differsFromOldKey(e envelope, slot int, column, oldKey string) (differs bool) {
	var cursor apijson.Cursor
	if cursor.Reset(oldKey); cursor.Peek() != '{' {
		return false
	}
	for name := range cursor.Members {
		old := input{Value: cursor.Value()}
		if column == e.prefix+name || strings.HasSuffix("."+column, ".after."+name) {
			before, beforeErr := b.value(&b.slots[slot], &old)
			after, afterErr := b.value(&b.slots[slot], &b.inputs[slot])
			differs = beforeErr == nil && afterErr == nil && before != after
		}
	}
	return cursor.Finish() == nil && differs
}

// compareWithEarlier reports whether the current update gives the earlier value of laterSlots[n], and whether that differs.
func (b *builder) compareWithEarlier(n int, columnOf func(slot int) string) (isListed, isChanged bool) {
	later, earlier := b.laterSlots[n], b.earlierSlots[n]
	if b.unavailable.has(later) {
		return true, false
	}
	if columnOf(earlier) == "" && !slices.ContainsFunc(b.earlierHolders, func(holder string) bool { return IsWithin(columnOf(later), holder) }) {
		return false, false
	}
	before, beforeErr := b.value(&b.slots[later], &b.inputs[earlier])
	after, afterErr := b.value(&b.slots[later], &b.inputs[later])
	if beforeErr != nil || afterErr != nil {
		// All objects and arrays are equal as values. One in the ID may have changed, so the record must be rejected, and not skipped.
		return true, b.inputs[earlier].Value != b.inputs[later].Value || n < len(b.idSlots) && b.inputs[later].Value == api.CompositeValue()
	}
	return true, before != after
}

// connectorsName returns the name that a connector gives a column outside the row, without what its envelope, a header or a
// CloudEvent puts in front. It is "" for a header that isn't the connector's.
func connectorsName(column string) string {
	column, isHeader := strings.CutPrefix(strings.ToLower(column), HeadersColumn+".")
	if isHeader && !strings.HasPrefix(column, "__") && !strings.HasPrefix(column, "ce_") {
		return ""
	}
	for _, union := range []string{".string", ".long", ".int"} { // Avro's JSON encoding
		column = strings.TrimSuffix(column, union)
	}
	name := column[strings.LastIndexByte(column, '.')+1:]
	for _, prefix := range []string{"__", "ce_", "iodebezium", "source_", "transaction_"} {
		name = strings.TrimPrefix(name, prefix)
	}
	return fold(name)
}

// namesTable reports whether a column outside the row says where the row is, and so is the same in all its changes.
func namesTable(column string) bool {
	switch connectorsName(column) {
	case "db", "database", "schema", "table", "collection", "keyspace", "name", "connector":
		return true
	}
	return false
}

// namesChange reports whether a column outside the row is a change's place in the log, its transaction or its time.
func namesChange(column string) bool {
	switch connectorsName(column) {
	case "lsn", "changelsn", "commitlsn", "scn", "commitscn", "sequence", "pos", "position", "gtid", "rsid", "txid", "xid", "id",
		"tsms", "tsus", "tsns", "ts", "es", "time":
		return true
	}
	return false
}

// isInRow reports whether a column of a change record is the table's, and not the connector's own.
func (e envelope) isInRow(column string) bool {
	column = strings.ToLower(column)
	if !e.isDebezium() && !e.isMaxwell() && !e.isCanal() && !e.has("iodebeziumop") { // the record is unwrapped
		return !strings.HasPrefix(strings.TrimPrefix(column, e.prefix), "__") && !strings.HasPrefix(column, "kafka:")
	}
	return slices.ContainsFunc(strings.Split(column, "."), func(name string) bool { return name == "after" || name == "data" })
}

// IsUpdate reports whether the last record is the update of a row, whose ID may be one that the row has had before.
func (d *Decoder) IsUpdate() bool { return d.json.change == Update }

// MayRepeatID follows a Decode that gave a valid event. It reports whether that is an update whose record doesn't have the row
// before it. If the cluster has its ID already, the row had that ID before, so the update is no event.
func (d *Decoder) MayRepeatID() bool { return d.json.idChange == idMayStay }
