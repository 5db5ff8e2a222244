package ingest

import (
	"iter"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// Debezium sends a change of the primary key as a delete and an insert, so an update without the row before it has kept that key. But a
// record's key need not be the primary key: message.key.columns makes it of any columns, and a bare key doesn't name its column.
// This file looks for signs of either in the row.

// rowValues yields the values in the current record's row. That of a delete is the row before it.
func (j *jsonWalker) rowValues() iter.Seq2[*jsonNode, api.Value] {
	return func(yield func(*jsonNode, api.Value) bool) {
		show := func(node *jsonNode, value api.Value) (more bool) {
			isShown := node != nil && !value.IsAbsent() && j.isOfRow(node.name) && (j.change == Delete || j.laterColumn(node.name) == "")
			return !isShown || yield(node, value)
		}
		for slot, source := range j.sources {
			if !show(source.node, j.inputs[slot].Value) {
				return
			}
		}
		for i, node := range j.ignored {
			if !show(node, j.ignoredValues[i]) {
				return
			}
		}
	}
}

func equalsBareKey(value api.Value, bare string) bool {
	return bare != "" && strings.TrimRight(bare, " ") == strings.TrimRight(value.String(), " ")
}

// ruleOutKeyColumns notes the columns that differ from the current record's bare key, so that a later match of theirs passes for chance.
func (j rowJudge) ruleOutKeyColumns() {
	if names, bare := j.delivery.keyColumns(); len(names) == 0 && bare != "" {
		for node, value := range j.walker.rowValues() {
			node.isNoKey = node.isNoKey || !equalsBareKey(value, bare)
		}
	}
}

// provesKept reports whether the record's key shows that an update without the row before it has left a field as it was.
func (j rowJudge) provesKept(slot int) bool {
	if !j.isInKey(slot) {
		return false
	}
	_, bare := j.delivery.keyColumns()
	for node, value := range j.walker.rowValues() {
		if equalsBareKey(value, bare) && !node.isNoKey && node.name != j.columnOf(slot) {
			return false
		}
	}
	// An unwrapped update lacks that row even if the database logs it, and the connector then sees a change of any key.
	hasEnvelope := j.envelope.isDebezium() || j.envelope.has("iodebeziumop")
	return !hasEnvelope || !j.hasOtherPrimaryKey()
}

// hasOtherPrimaryKey reports whether a column outside the record's key seems to identify the row: it is named id, or the mapping
// tells rows apart by it.
func (j rowJudge) hasOtherPrimaryKey() bool {
	if slices.Contains(j.Verbatim, KeyColumn) {
		return false
	}
	ofRow := slices.DeleteFunc(slices.Clone(j.idSlots), func(slot int) bool { return !j.isOfRow(j.columnOf(slot)) })
	if len(ofRow) > 0 && j.hasOwnID() && !slices.ContainsFunc(ofRow, j.isInKey) {
		return true
	}
	names, bare := j.delivery.keyColumns()
	for node, value := range j.walker.rowValues() {
		if strings.EqualFold(node.key, "id") && !slices.Contains(names, node.key) && !equalsBareKey(value, bare) && !isBlank(value) {
			return true
		}
	}
	return false
}

// mayBeAnotherRow reports whether a delete may meet a table's `where` only by a column's default, while another row with the same key
// truly does. Without whole rows the table's key is then a mere part of the primary key.
func (j rowJudge) mayBeAnotherRow(o *fedObject, old oldRow) bool {
	isOutsideKey := func(slot int) bool { return !j.isInKey(slot) }
	return slices.ContainsFunc(slices.Concat(o.slots...), old.unsure.has) && !slices.ContainsFunc(o.key, isOutsideKey) &&
		(!j.isKeyedBy(o) || j.hasOtherPrimaryKey())
}
