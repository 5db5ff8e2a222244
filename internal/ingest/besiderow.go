package ingest

import (
	"slices"
	"strings"
)

// An envelope has the row's earlier state and the connector's own facts beside the row. Their names may equal a field's, as
// before.code, source.name and transaction.id do, but they hold no value that the row has lost.

// rowsBeside maps those members to the ones that may hold the row.
var rowsBeside = map[string][]string{
	"before": {"after"}, "old": {"data"},
	"source": {"after", "before"}, "transaction": {"after", "before"}, "op": {"after", "before"}, "ts_ms": {"after", "before"},
}

// memberBesideRow returns the key of the member of that kind into which a path leads, or "". It holds only for change records.
func (p *plan) memberBesideRow(path string) string {
	prefix := ""
	isRead := func(row string) bool { return p.opens(prefix+row) || p.opens(prefix+strings.ToUpper(row)) }
	for name := range strings.SplitSeq(path, ".") {
		if key := strings.ToLower(name); slices.ContainsFunc(rowsBeside[key], isRead) && !slices.Contains(p.Flatten, prefix+name) {
			return key
		}
		prefix += name + "."
	}
	return ""
}

// isBesideRow judges a column of the current change record. A delete's row is in before.
func (b *builder) isBesideRow(c *column) bool {
	return c.besideRow != "" && (c.besideRow != "before" || b.change != Delete)
}

// standsInForRow reports whether a column beside the current record's row has filled a field only because their names fit.
func (b *builder) standsInForRow(slot int, c *column) bool {
	return b.change != NoChange && b.isBesideRow(c) && b.slots[slot].field != nil && len(b.slots[slot].columns) == 0
}

// isConnectors reports whether a column of the current change record, with these clues, is known to be no column of its row.
func (b *builder) isConnectors(c *column, clues []clue) bool {
	return b.isBesideRow(c) || b.envelope.isMetadata(c.name) || slices.ContainsFunc(clues, func(c clue) bool { return !c.leads }) && !b.envelope.isInRow(c.name)
}

// isMetadata reports whether a column is one of the envelope's further facts about a change, which don't show its kind.
func (e envelope) isMetadata(column string) bool {
	path, isInside := strings.CutPrefix(column, e.prefix)
	if !isInside {
		return false
	}
	switch member, _, _ := strings.Cut(path, "."); member {
	case "ts_ms", "ts_us", "ts_ns":
		return e.isDebezium()
	case "xid", "xoffset", "commit", "position", "server_id", "thread_id", "schema_id", "primary_key", "primary_key_columns":
		return e.isMaxwell()
	case "es", "id", "mysqlType", "sqlType", "pkNames":
		return e.isCanal()
	case "ts", "gtid":
		return e.isMaxwell() || e.isCanal()
	}
	return false
}

// checkRecord follows read, and returns nil if the record is an event. It keeps a change record's other members from
// standing in for a column of the row.
func (j *jsonWalker) checkRecord(headers Headers) error {
	err := j.checkChange(headers, j.columnOf)
	j.readDeletedRow()
	for i := 0; err == nil && i < len(j.outranked); i++ {
		if rival := &j.outranked[i]; j.sources[rival.slot].conflict == nil { // or the value is invalid, and no column is read for it
			j.raiseRival(rival.slot, &rival.node.column, rival.value)
		}
	}
	if j.change == NoChange {
		return err
	}
	for _, node := range j.ignored {
		node.isConnectors = j.isConnectors(&node.column, node.clues)
	}
	for i, source := range j.sources {
		if source.node != nil && j.standsInForRow(i, &source.node.column) {
			j.sources[i], j.inputs[i] = jsonSource{node: source.null}, input{}
		}
	}
	return err
}
