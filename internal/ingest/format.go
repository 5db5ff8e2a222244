package ingest

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// format is what an import learns from the top of a file.
type format struct {
	newline  string // "\n" (which covers "\r\n") or "\r"
	table    *table // nil for JSON Lines
	preamble string // the text before the first row
	header   string // the last line of that
}

// headerLines is how far down a file the CSV header or the first JSON object may be.
const headerLines = 50

var errEmpty = errors.New("the file is empty")

// detectFormat goes by the content, since a file's name often lies and a pipe has none.
func detectFormat(head string, s *schema.Schema, options *Mapping) (*format, error) {
	f := &format{newline: "\n"}
	if i := strings.IndexAny(head, "\r\n"); i >= 0 && head[i] == '\r' && !strings.HasPrefix(strings.TrimLeft(head[i:], "\r"), "\n") {
		f.newline = "\r"
	}
	if err := refuseOtherFormats(strings.TrimSpace(head)); err != nil {
		return nil, err
	}
	rest := head
	for range headerLines {
		start := len(head) - len(rest)
		var line string
		line, rest, _ = strings.Cut(rest, f.newline)
		if strings.HasPrefix(strings.TrimSpace(line), "{") {
			return f, nil
		}
		if names, d, ok := findHeader(line, f.newline, options.Rename); ok {
			var err error
			f.preamble = head[:len(head)-len(rest)]
			f.header = f.preamble[start:]
			f.table, err = newTable(names, d, s, options)
			return f, err
		}
	}
	first, _, _ := strings.Cut(strings.TrimSpace(head), f.newline)
	return nil, fmt.Errorf(`found neither JSON Lines nor a CSV header with the columns "id" and "time"; the file begins %s. `+
		"If those columns have other names, give them as --rename event_id=id,created_at=time", api.Quote(first))
}

func refuseOtherFormats(head string) error {
	compact := strings.Join(strings.Fields(head[:min(len(head), 64)]), "")
	switch {
	case head == "":
		return errEmpty
	case strings.HasPrefix(head, "PK\x03\x04"):
		return errors.New("this is a spreadsheet or a zip archive: save it as CSV, or unpack it")
	case strings.HasPrefix(head, "PAR1"):
		return errors.New("this is a Parquet file: export it as CSV or JSON Lines")
	case strings.HasPrefix(compact, "[{"):
		return errors.New("this is one JSON array, not one event a line: convert it with jq -c '.[]'")
	case strings.HasPrefix(compact, `{"events":[`):
		return errors.New("this is a request body, not one event a line: convert it with jq -c '.events[]'")
	case strings.HasPrefix(head, "{\n ") || strings.HasPrefix(head, "{\r\n ") || strings.HasPrefix(head, "{\n\t"):
		return errors.New("this JSON is spread over several lines, not one event a line: convert it with jq -c '.'")
	}
	return nil
}

// errBlank marks a row that holds nothing, and so is neither an event nor a mistake.
var errBlank = errors.New("blank row")

// rowReader reads rows on one goroutine.
type rowReader struct {
	*format
	cells []cell
	json  apijson.EventDecoder
}

// next reads the first row of text, which takes size bytes whether or not it is good. The event's fields are
// appended to fields, and its strings alias text.
func (r *rowReader) next(text string, fields []api.Field) (event api.Event, size int, err error) {
	if r.table != nil {
		if r.cells, size, err = r.table.split(text, r.cells[:0]); err != nil {
			return event, size, err
		}
		event, err = r.table.event(r.cells, fields)
		return event, size, err
	}
	line, rest, _ := strings.Cut(text, r.newline)
	size = len(text) - len(rest)
	// Files that were joined with cat have byte-order marks inside.
	switch line = strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF")); {
	case line == "":
		return event, size, errBlank
	case !utf8.ValidString(line):
		return event, size, errNotUTF8
	}
	event, invalid := r.json.Decode(line, fields)
	if invalid != nil {
		return event, size, errors.New(invalid.Message)
	}
	return event, size, nil
}

var errNotUTF8 = errors.New("is not UTF-8: save the file as UTF-8")

// wholeRows returns how many bytes of text, which more text follows, are sure to be whole rows.
func (f *format) wholeRows(text string) int {
	text = text[:strings.LastIndex(text, f.newline)+1]
	if f.table == nil || !strings.Contains(text, `"`) {
		return len(text)
	}
	var cells []cell
	for at := 0; at < len(text); {
		row, size, err := f.table.split(text[at:], cells[:0])
		if errors.Is(err, errOpenQuote) && len(text)-at < size+maxQuotedBytes {
			return at
		}
		cells, at = row, at+size
	}
	return len(text)
}
