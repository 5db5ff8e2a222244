package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// table is a CSV file whose header has been found.
type table struct {
	dialect
	*columns
	origin       origin
	quotedHeader bool
}

// separators are those that CSV files use.
const separators = ",;\t|"

// readHeader reads a line as a header, with the separator that makes the most of it. It returns nil if none does.
func readHeader(line, newline string, p *plan) *table {
	var best *table
	for _, separator := range []byte(separators) {
		t := &table{dialect: dialect{separator: separator, newline: newline, backslashes: p.BackslashEscapes}, origin: csvCell}
		cells, _, err := t.split(strings.TrimPrefix(line, byteOrderMark), nil)
		if err != nil || len(cells) < 2 {
			continue
		}
		var names []string
		for _, c := range cells {
			names = append(names, strings.TrimSpace(c.text))
		}
		t.columns, t.width, t.quotedHeader = resolveColumns(p, names), len(names), cells[0].quoted
		if separator == ';' {
			t.origin = semicolonCell
		}
		if best == nil || t.found() > best.found() {
			best = t
		}
	}
	return best
}

// isComplete reports whether the header has an ID, a time, and something more than a title line could have by chance.
func (t *table) isComplete(p *plan) bool {
	return t.hasAll(p.idSlots) && t.hasAll(p.timeSlots) && t.found() > 1
}

// wholeRecords returns how many bytes of text, which more text follows, are sure to be whole rows.
func (t *table) wholeRecords(text string) int {
	text = text[:strings.LastIndex(text, t.newline)+1]
	if !strings.Contains(text, `"`) {
		return len(text)
	}
	var cells []cell
	for at := 0; at < len(text); {
		row, size, err := t.split(text[at:], cells[:0])
		if errors.Is(err, errOpenQuote) && len(text)-at < size+maxQuotedBytes {
			return at
		}
		cells, at = row, at+size
	}
	return len(text)
}

func (t *table) readRecord(w *worker, text string, line int) (size int) {
	var err error
	w.cells, size, err = t.split(text, w.cells[:0])
	text = text[:size]
	switch {
	case err != nil:
		w.addUnreadable(line, text, err)
		return size
	case t.isBlankOrHeader(w.cells, t.source[w.timeSlots[0]]):
		return size
	case len(w.cells) != t.width:
		// Even an empty extra cell may mean that an unquoted 1,299 has pushed every later value aside.
		w.addUnreadable(line, text, fmt.Errorf("the header has %d cells, and this row has %d (a value that contains %q needs quotes)", t.width, len(w.cells), t.separator))
	default:
		for slot, column := range t.source {
			if column != noColumn {
				in := &w.inputs[slot]
				in.Value, in.origin = t.read(w.cells, column)
			}
		}
		for n, column := range t.watched {
			value, _ := t.read(w.cells, column)
			w.watch(t.columns, n, value)
		}
		if w.addRecord(line, text).Err == nil {
			return size
		}
	}
	if w.fatal == nil && t.isOtherHeader(w.cells, t.source[w.timeSlots[0]]) {
		w.fatal = fmt.Errorf("line %d is a header with other columns than the first: read the parts of this file separately", line)
	}
	return size
}

func (t *table) read(cells []cell, column int) (api.Value, origin) {
	switch c := &cells[column]; {
	case !c.quoted && (c.text == "NULL" || c.text == "null" || c.text == `\N`):
		return api.Value{}, t.origin
	case !t.quotedHeader || (c.text != "NA" && c.quoted) || !marksMissing(c.text) || !t.quotesAllText(cells):
		return api.StringValue(c.text), t.origin
	case c.quoted: // R puts quotes around all text, so its "NA" is Namibia
		return api.StringValue(c.text), typed
	}
	return api.Value{}, t.origin
}

// quotesAllText reports whether a row has quotes where none were needed.
func (t *table) quotesAllText(cells []cell) bool {
	return slices.ContainsFunc(cells, func(c cell) bool {
		return c.quoted && c.text != "" && !strings.ContainsAny(c.text, "\"\r\n"+string(t.separator))
	})
}

// isBlankOrHeader spots rows of bare separators, and the headers inside files that were joined with cat.
func (t *table) isBlankOrHeader(cells []cell, timeColumn int) bool {
	if len(cells) == t.width && cells[timeColumn].text != "" {
		return isName(cells[timeColumn], t.all[timeColumn]) && slices.EqualFunc(cells, t.all, isName)
	}
	return !slices.ContainsFunc(cells, func(c cell) bool { return c.text != "" })
}

// isOtherHeader spots a header after which values would land in the wrong fields.
func (t *table) isOtherHeader(cells []cell, timeColumn int) bool {
	has := func(c column) bool {
		return c.name != "" && slices.ContainsFunc(cells, func(other cell) bool { return isName(other, c) })
	}
	return has(t.all[timeColumn]) && (slices.ContainsFunc(t.all[:timeColumn], has) || slices.ContainsFunc(t.all[timeColumn+1:], has))
}

func isName(c cell, of column) bool {
	if rest, found := strings.CutPrefix(c.text, byteOrderMark); found {
		return strings.Trim(rest, `"`) == of.name
	}
	return c.text == of.name || (c.quoted && strings.TrimSpace(c.text) == of.name)
}
