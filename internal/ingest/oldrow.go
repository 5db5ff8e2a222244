package ingest

import (
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// By default PostgreSQL logs only the primary key of the row before a change. Debezium then gives an update no such row. In a delete it
// fills each other column with its default, or else with a null, a 0 or the year 1970. So a value is believed only on evidence.

// oldRow is a row as it was before an update or a delete.
type oldRow struct {
	row     schema.Row
	unknown valueSet // the fields that are missing, blank, or known to equal their column's default
	unsure  valueSet // those that may be their column's default, which the record doesn't name
}

func (o oldRow) isInDoubt(slot int) bool {
	return o.row != nil && (o.unknown.has(slot) || o.unsure.has(slot))
}

// readOldRow follows the build of an update or a delete.
func (j rowJudge) readOldRow() oldRow {
	old := oldRow{slices.Clone(j.row), j.newValueSet(), j.newValueSet()}
	isWhole := j.hasWholeRows()
	hasRow := slices.ContainsFunc(j.usedSlots, func(slot int) bool { return j.isOfRow(j.columnOf(slot)) })
	listsChanges := j.namesOwnColumns && j.envelope.hasObject("old")
	for _, slot := range j.usedSlots {
		s, in, column := &j.slots[slot], &j.inputs[slot], j.columnOf(slot)
		switch {
		case s.isGiven() && in.IsAbsent(), column != "" && !j.isOfRow(column) && !in.IsAbsent():
			continue
		case !hasRow || j.isUnknown(slot) && column == "":
			old.unknown.add(slot)
			continue
		case column == "":
			continue
		case j.change == Update:
			n := slices.Index(j.laterSlots[len(j.idSlots):], slot) + len(j.idSlots)
			isListed, isChanged := j.compareWithEarlier(n, j.columnOf)
			if !isChanged && (isListed && j.isInKey(slot) || j.provesKept(slot)) { // Debezium sends a change of that as a delete and an insert
				continue
			}
			if !isListed || j.unavailable.has(slot) {
				if !isListed && !listsChanges {
					old.unknown.add(slot)
				}
				continue
			}
			in = &j.inputs[j.earlierSlots[n]]
		}
		value, err := j.value(s, in)
		switch old.row[s.field.ID] = value; {
		case err != nil, isUnavailable(in.Value), !isWhole && (isBlank(in.Value) || in.stated == isDefault && !j.isInKey(slot)):
			old.unknown.add(slot)
		case !isWhole && j.change == Delete && in.stated == unstated && !j.isInKey(slot):
			old.unsure.add(slot)
		}
	}
	j.schema.Derive(old.row, j.event.Time)
	return old
}

// hasWholeRows reports whether every value of the row before the current change is a true one.
func (j rowJudge) hasWholeRows() bool {
	logsWholeRows := func(c clue) bool {
		return c.key == placeKey && connectorsName(c.name) == "connector" && slices.Contains([]string{"mysql", "mariadb", "sqlserver"}, c.value.Text())
	}
	return slices.Contains(j.Verbatim, earlierRow) || j.envelope.isMaxwell() || j.envelope.isCanal() || slices.ContainsFunc(j.clues, logsWholeRows)
}

// isBlank reports whether Debezium may have written a value for want of the true one.
func isBlank(v api.Value) bool {
	text := v.String()
	return v.IsAbsent() || v == api.BoolValue(false) || strings.Trim(text, "0.-: ") == "" || strings.HasPrefix(text, "1970-01-01") ||
		text == "AA==" || text == `\x` || text == "{}" || text == "[]"
}

// isOfRow reports whether a column of the current change record is in its row, before or after the change.
func (b *builder) isOfRow(column string) bool {
	switch beside := b.memberBesideRow(column); {
	case column == "" || isOutsideValue(column):
		return false
	case beside != "":
		return laterRows[beside] != ""
	}
	name := column[strings.LastIndexByte(column, '.')+1:]
	isRowItself := laterRows[name] != "" || name == "after" // a null one stands for the columns inside it
	return !isRowItself && (b.envelope.isInRow(column) || b.laterColumn(column) != "")
}

// deferredValue is that of a column in the row before a change, which fits the same slots as the column after it.
type deferredValue struct {
	node  *jsonNode
	value api.Value
}

// deferSharedFeeds takes those slots out of a new node's feeds, as with --flatten after,before.
func (j *jsonWalker) deferSharedFeeds(node *jsonNode) {
	later := j.laterColumn(node.name)
	if later == "" || !j.holdsRow(later) {
		return
	}
	laterFeeds := j.resolve(later).feeds
	node.feeds = slices.DeleteFunc(node.feeds, func(f feed) bool {
		isShared := slices.ContainsFunc(laterFeeds, func(other feed) bool { return other.slot == f.slot })
		if isShared {
			node.deferredFeeds = append(node.deferredFeeds, f)
		}
		return isShared
	})
}

// holdsRow reports whether the mapping reads inside the object that has a column.
func (p *plan) holdsRow(column string) bool {
	return p.opens(column[:max(strings.LastIndexByte(column, '.'), 0)])
}

// readDeletedRow follows checkChange. The row of a delete in Debezium's envelope is the one before it, which no other change is read from.
func (j *jsonWalker) readDeletedRow() {
	if j.change == Delete || j.change == NoChange {
		for _, d := range j.deferred {
			j.feed(d.node, d.node.deferredFeeds, d.value)
		}
	}
	for n, later := range j.laterSlots {
		if earlier := j.earlierSlots[n]; j.change == Delete && j.hasColumn(earlier) && j.inputs[later].IsAbsent() {
			j.sources[later], j.inputs[later] = j.sources[earlier], j.inputs[earlier]
		}
	}
}
