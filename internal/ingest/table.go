package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// table is a CSV file whose header has been found.
type table struct {
	dialect
	*columns
	origin origin
	// mayNotQuote says that the file may be a database's text, in which a quote is a character like any other.
	mayNotQuote bool
}

// separators are those that CSV files use. The last is Hive's.
const separators = ",;\t|\x01"

// readHeader reads a line as a header, with the separator that makes the most of it. It returns nil if none does.
func readHeader(line, newline string, p *plan) *table {
	var best *table
	for _, separator := range []byte(separators) {
		t := &table{dialect: dialect{separator: separator, newline: newline, backslashes: p.BackslashEscapes}, origin: csvCell}
		cells, _, err := t.split(strings.TrimPrefix(line, byteOrderMark), nil)
		if err != nil || len(cells) < 2 && !p.isOfSnapshot() {
			continue
		}
		var names []string
		for _, c := range cells {
			names = append(names, strings.TrimSpace(c.text))
		}
		t.columns, t.width = resolveColumns(p, names), len(names)
		t.mayNotQuote = t.backslashes && separator == '\t' && !strings.Contains(line, `"`)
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
	if p.isOfSnapshot() {
		return t.hasAll(p.keySlots)
	}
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
	if err == nil && t.isBlankOrHeader(w.cells, t.source[w.anchorSlot()]) {
		return size
	}
	if err == nil && len(w.cells) != t.width {
		// Even an empty extra cell may mean that an unquoted 1,299 has pushed every later value aside.
		err = fmt.Errorf("the header has %d cells, and this row has %d (a value that contains %q needs quotes)", t.width, len(w.cells), t.separator)
	}
	switch {
	case err == nil && t.readCells(w, line, t.withFolders(w.plan, text, w.cells)):
		return size
	case err != nil && !t.backslashes && strings.Contains(text, `\"`):
		err = fmt.Errorf(`%w. If the file writes a quote as \", give --backslash-escapes`, err)
		fallthrough
	case err != nil:
		w.addUnreadable(line, t.withFolders(w.plan, text, nil), err)
	}
	if w.fatal == nil && t.isOtherHeader(w.cells, t.source[w.anchorSlot()]) {
		w.fatal = fmt.Errorf("line %d is a header with other columns than the first: read the parts of this file separately", line)
	}
	return size
}

// readCells reports whether the worker's cells have made a valid event.
func (t *table) readCells(w *worker, line int, text string) bool {
	valueOf := func(column int) api.Value { return w.cells[column].value() }
	var doubt error
	for slot, column := range t.source {
		if column == noColumn {
			continue
		}
		value, err := t.read(w.cells[column], &w.slots[slot], w.plan)
		w.inputs[slot] = input{Value: value, origin: t.origin, quoted: w.cells[column].quoted}
		if err != nil && !w.isDropped(slot) {
			doubt = firstFault(doubt, w.slots[slot].doubt(fmt.Errorf("%s: %w", w.slots[slot].name, err)))
		}
	}
	if err := t.checkChange(w, valueOf); err != nil {
		w.passOver(line, text, err)
		return false
	}
	w.watch(t.columns, valueOf)
	row := w.addRecord(line, text)
	row.Err = firstFault(doubt, row.Err)
	return row.Err == nil
}

func (c cell) value() api.Value {
	if !c.quoted && (c.text == "NULL" || c.text == "null" || c.text == `\N`) {
		return api.Value{}
	}
	return api.StringValue(c.text)
}

// read returns a cell's value for a slot, and an error if the file's way of writing gives the cell two meanings.
func (t *table) read(c cell, s *slot, p *plan) (api.Value, error) {
	value := c.value()
	isEscaped := t.backslashes && t.separator == '\t' && !c.quoted
	switch {
	case value.IsAbsent() && s.verbatim && c.text != "" && c.text != `\N` && !slices.Contains(p.Null, c.text):
		return value, fmt.Errorf("%s may stand for a missing value, though the field is --verbatim: if so, give --null-values %[1]s; if it is a value, put it in quotes", c.text)
	case t.mayNotQuote && c.quoted && s.kind == schema.String && !needsQuotes(c.text):
		return value, fmt.Errorf("%s is in quotes that it doesn't need: if they are part of the value, export the table as CSV or JSON; if not, put the header's names in quotes too", api.Quote(c.text))
	case value.IsAbsent() || strings.IndexByte(c.text, '\\') < 0 || marksMissing(c.text):
	case s.kind != schema.String && (s.kind != schema.List || c.quoted): // a list's own quotes are bare only in a database's text
	case !s.verbatim && !c.quoted && t.hasLoneEscape(c.text, s):
		// No flag settles this: a database means a line break by \n, and Spark, with the same flag, means those two characters.
		return value, fmt.Errorf("%s has a backslash that may start an escape: if so, export the table as JSON, or in PostgreSQL with FORMAT csv; if not, give --verbatim %s", api.Quote(c.text), s.name)
	case isEscaped:
		return api.StringValue(withoutBackslashes.Replace(c.text)), nil
	case s.verbatim || !strings.Contains(c.text, `\\`):
	case !c.quoted && t.separator != '\t':
		// No flag settles this: Spark escapes only inside quotes, and databases escape everywhere, the separator too.
		return value, fmt.Errorf("%s has two backslashes outside quotes, which may stand for one: if so, export the table as JSON, or with tabs; if not, give --verbatim %s", api.Quote(c.text), s.name)
	case !t.backslashes:
		return value, fmt.Errorf("%s has two backslashes, which may stand for one: if so, give --backslash-escapes; if not, --verbatim %s", api.Quote(c.text), s.name)
	}
	return value, nil
}

// hasLoneEscape reports whether an unquoted cell has a single backslash that may be a database's escape. Databases write their text
// with tabs unless they are told otherwise, so between other separators that is suspected only where it would change a count.
func (t *table) hasLoneEscape(text string, s *slot) bool {
	text = strings.ReplaceAll(text, `\\`, "")
	if t.separator != '\t' {
		return s.isCompared && mayHaveEscape(text)
	}
	return mayHaveEscape(text) || t.backslashes && strings.Contains(text, `\`)
}

// needsQuotes reports whether a writer that quotes only when it must would quote some text between tabs.
func needsQuotes(text string) bool {
	return text == "" || text != trimPadding(text) || marksMissing(text) || strings.ContainsAny(text, "\t\r\n\"\\")
}

// checkTitles refuses a row among the lines above the header, as sorting a file leaves there.
func (t *table) checkTitles(above string, p *plan) error {
	for line := 1; above != ""; line++ {
		cells, size, err := t.split(above, nil)
		if err == nil && len(cells) == t.width && t.looksLikeRow(cells, p) {
			return fmt.Errorf("line %d looks like a row, but is above the header: move the header to the top, or remove that line if it is a title", line)
		}
		above = above[size:]
	}
	return nil
}

// isBlankOrHeader spots rows of bare separators, and the headers inside files that were joined with cat.
func (t *table) isBlankOrHeader(cells []cell, anchor int) bool {
	if len(cells) == t.width && cells[anchor].text != "" {
		return isName(cells[anchor], t.all[anchor]) && slices.EqualFunc(cells, t.all, isName)
	}
	return !slices.ContainsFunc(cells, func(c cell) bool { return c.text != "" })
}

// isOtherHeader spots a header after which values would land in the wrong fields.
func (t *table) isOtherHeader(cells []cell, anchor int) bool {
	has := func(c column) bool {
		return c.name != "" && slices.ContainsFunc(cells, func(other cell) bool { return isName(other, c) })
	}
	return has(t.all[anchor]) && (slices.ContainsFunc(t.all[:anchor], has) || slices.ContainsFunc(t.all[anchor+1:], has))
}

func isName(c cell, of column) bool {
	if rest, found := strings.CutPrefix(c.text, byteOrderMark); found {
		return strings.Trim(rest, `"`) == of.name
	}
	return c.text == of.name || (c.quoted && strings.TrimSpace(c.text) == of.name)
}
