package ingest

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// jsonLines has one object a line, so a damaged one spoils no other.
type jsonLines struct{ newline string }

func (f jsonLines) wholeRecords(text string) int { return strings.LastIndex(text, f.newline) + 1 }

func (f jsonLines) readRecord(w *worker, text string, line int) int {
	record, rest, _ := strings.Cut(text, f.newline)
	text = text[:len(text)-len(rest)]
	// Files that were joined with cat have byte-order marks inside.
	record = strings.TrimSpace(strings.TrimPrefix(record, byteOrderMark))
	if record != "" {
		w.addJSON(line, text, record)
	}
	return len(text)
}

// jsonSequence is objects that may each take several lines: those of an array, or one after another.
type jsonSequence struct{}

// betweenObjects is what may stand between the objects of a sequence, or at its ends.
const betweenObjects = " \t\r\n,[]}" + byteOrderMark

// timeoutPattern matches the only other member that the body of a request to save events can have. JSON libraries
// write it as null if it isn't set, and some as 500.0 or in quotes.
const timeoutPattern = `"timeout_ms"\s*:\s*(null|"?\d[\d.eE+]*"?)`

var timeoutMember = regexp.MustCompile(`,?` + timeoutPattern)

func (jsonSequence) wholeRecords(text string) int {
	for at := 0; ; {
		size, whole := nextInSequence(text[at:])
		if !whole {
			return at
		}
		at += size
	}
}

var onOneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (jsonSequence) readRecord(w *worker, text string, line int) int {
	size, whole := nextInSequence(text)
	switch record := text[:size]; {
	case strings.TrimLeft(record, betweenObjects) == "":
	case record[0] == '"' && strings.TrimLeft(timeoutMember.ReplaceAllString(record, ""), betweenObjects) == "":
	case !whole && record[0] == '{':
		// The objects that follow can't be told from its members.
		w.addUnreadable(line, onOneLine.Replace(record)+"\n", errors.New("has a brace or a quote that is never closed, so nothing after it could be read"))
	default:
		w.addJSON(line, onOneLine.Replace(record)+"\n", record)
	}
	return size
}

// nextInSequence returns the size of what text starts with: an object, a gap between objects, or some other text.
func nextInSequence(text string) (size int, whole bool) {
	if gap := len(text) - len(strings.TrimLeft(text, betweenObjects)); gap > 0 || text == "" {
		return gap, gap > 0
	}
	if text[0] != '{' {
		if end := strings.IndexAny(text, ",{\r\n"); end > 0 {
			return end, true
		}
		return len(text), false
	}
	depth, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case inString:
		case c == '{':
			depth++
		case c == '}' && depth == 1:
			return i + 1, true
		case c == '}':
			depth--
		}
	}
	return len(text), false
}

// adviceOnPandas is for a file that is one object, whose members may be the columns of a table.
const adviceOnPandas = `If pandas has written it, give to_json orient="records"`

func (w *worker) addJSON(line int, text, record string) {
	w.json.survey = w.survey
	if err := w.json.read(record); err != nil {
		clear(w.inputs)
		w.addUnreadable(line, w.withFolders(text), err)
		return
	}
	text = w.withFolders(text)
	if err := w.json.checkRecord(Headers{}); err != nil {
		w.passOver(line, text, err)
		return
	}
	w.uses = w.json.appendUses(w.uses[:0])
	w.json.listUndeclared()
	row := w.addRecord(line, text)
	row.Err = firstFault(w.json.findDoubt(), row.Err)
	if row.Err != nil && w.inputs[w.timeSlots[0]].Value == api.CompositeValue() && line == 1 {
		row.Err = fmt.Errorf("%w. %s", row.Err, adviceOnPandas)
	}
}
