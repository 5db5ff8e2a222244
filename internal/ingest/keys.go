package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// KeyList says how to read a file of keys. That has one key to a line, with commas between its parts, or else it is a
// CSV table whose header names the key's fields.
type KeyList struct {
	Entity   string
	Fields   []string // of its key
	Encoding string   // as in a Mapping
	Verbatim bool     // the keys are as they are written, whatever they look like
}

// separatorHint is a first line by which some exports tell Excel their separator.
var separatorHint = regexp.MustCompile(`^sep=[` + separators + `]`)

// keyTable says where the lines of a file have their keys.
type keyTable struct {
	dialect
	header []string // the fields' names, if the file has no header
}

// Read returns the keys, without the spaces around unquoted cells. padded lists the keys that had such spaces, as they
// are written, so that the caller can make sure that no entity has such a key.
//
// The list is for erasing, where a misread key would reach nothing, or another entity. So whatever else an export seems
// to have done to a key is refused, and never undone as it is for an event.
func (l KeyList) Read(source Source) (keys, padded [][]string, err error) {
	text, err := l.readText(source)
	if err != nil {
		return nil, nil, err
	}
	text = separatorHint.ReplaceAllString(text, "")
	table, start := l.findHeader(text)
	line := 1 + strings.Count(text[:start], table.newline)
	for text = text[start:]; text != ""; {
		row, size, err := table.split(text, nil)
		if err != nil {
			return nil, nil, fmt.Errorf("line %d %w", line, err)
		}
		key, written, err := l.readRow(table, row, len(keys) > 0)
		if err != nil {
			return nil, nil, fmt.Errorf("line %d%w", line, err)
		}
		if key != nil {
			keys = append(keys, key)
		}
		if !slices.Equal(key, written) {
			padded = append(padded, written)
		}
		line += strings.Count(text[:size], table.newline)
		text = text[size:]
	}
	if len(keys) == 0 {
		return nil, nil, errors.New("there are no keys")
	}
	return keys, padded, nil
}

func (l KeyList) readText(source Source) (string, error) {
	const wanted = "give one key to a line, or CSV"
	if source.startsWith(parquetMagic) {
		return "", errors.New("this is a Parquet file: " + wanted)
	}
	text, err := source.ReadText(l.Encoding)
	if err != nil {
		return "", err
	}
	if startsWithJSON(text) && json.NewDecoder(strings.NewReader(text)).Decode(new(json.RawMessage)) == nil && !l.Verbatim {
		return "", fmt.Errorf("this is JSON: %s, as jq -r '.[]' prints an array of keys, and jq -r .%s a member of each line", wanted, l.Fields[0])
	}
	return text, refuseOtherFormat(text)
}

// findHeader returns the file's table, and where its lines begin. That is after the header if the header has other
// columns too, since then no line above it can be taken for a key.
func (l KeyList) findHeader(text string) (table keyTable, start int) {
	plain := dialect{separator: ',', newline: newlineOf(text), width: len(l.Fields), keepsPadding: true}
	rest := text
	for range headerLines {
		var line string
		line, rest, _ = strings.Cut(rest, plain.newline)
		for _, separator := range []byte(separators) {
			table.dialect = plain
			table.separator, table.width = separator, 0
			row, _, err := table.split(line, nil)
			table.header = textsOf(row)
			if err != nil || !l.isHeader(table.header) {
				continue
			}
			table.width = len(row)
			if len(row) > len(l.Fields) && !table.hasRowAbove(text[:len(text)-len(rest)]) {
				start = len(text) - len(rest)
			}
			return table, start
		}
	}
	return keyTable{plain, l.Fields}, 0
}

// hasRowAbove reports whether some line of text but its last, the header, fills every column, as no title does.
func (t keyTable) hasRowAbove(text string) bool {
	lines := strings.Split(strings.TrimRight(text, "\r\n"), t.newline)
	return slices.ContainsFunc(lines[:len(lines)-1], func(line string) bool {
		row, _, err := t.split(line, nil)
		return err == nil && len(row) == t.width && !slices.Contains(textsOf(row), "")
	})
}

func textsOf(row []cell) (texts []string) {
	for _, c := range row {
		texts = append(texts, c.text)
	}
	return texts
}

func (l KeyList) isHeader(names []string) bool {
	return !slices.ContainsFunc(l.Fields, func(field string) bool { return indexOfName(names, field) < 0 })
}

// readRow returns a row's key and how it is written, or nil for a row that has none. An error's text goes on after the line's number.
func (l KeyList) readRow(table keyTable, row []cell, followsKeys bool) (key, written []string, _ error) {
	for len(row) > table.width && row[len(row)-1].text == "" {
		row = row[:len(row)-1] // a spreadsheet pads each row to its widest
	}
	cells := textsOf(row)
	switch isHeader := l.isHeader(cells); {
	case strings.TrimSpace(strings.Join(cells, "")) == "", isHeader && !followsKeys:
		return nil, nil, nil
	case isHeader && !l.Verbatim:
		return nil, nil, errors.New(" is a header, so the lines above it may be no keys: remove the titles, or else that header")
	case len(cells) != table.width && table.width > len(l.Fields):
		return nil, nil, fmt.Errorf(": the header has %d cells, and this row has %d", table.width, len(cells))
	case len(cells) != table.width:
		return nil, nil, fmt.Errorf(" must have one key of %s (%s), and nothing else; only commas separate values, unless a header names those fields",
			l.Entity, strings.Join(l.Fields, ", "))
	}
	for _, field := range l.Fields {
		c := row[indexOfName(table.header, field)]
		written = append(written, c.text)
		part := c.text
		if !c.quoted && !l.Verbatim {
			part = strings.TrimSpace(part)
		}
		if part == "" {
			return nil, nil, fmt.Errorf(" must have one key of %s, but its %s is empty", l.Entity, field)
		}
		if err := l.checkPart(part); err != nil {
			return nil, nil, fmt.Errorf(": %s: %w", field, err)
		}
		key = append(key, part)
	}
	return key, written, nil
}

// indexOfName prefers the very name to one that differs in case or punctuation.
func indexOfName(names []string, name string) int {
	if i := slices.Index(names, name); i >= 0 {
		return i
	}
	return slices.IndexFunc(names, func(other string) bool { return fold(other) == fold(name) })
}

func (l KeyList) checkPart(text string) error {
	if err := checkEncoding(text, l.Verbatim); err != nil || l.Verbatim {
		return err
	}
	var doubt string
	switch found := findTrace(text); {
	case text != strings.TrimSpace(text) || strings.Contains(text, byteOrderMark) || found == invisibleEnd:
		doubt = "has spaces or a byte-order mark around it"
	case strings.ContainsAny(text, "\t\r\n;"):
		doubt = "has a semicolon, a tab or a line break, so it may be several values"
	case unguard(text) != text || mayBeGuarded(text) || len(text) > 2 && text[0] == '\'' && text[len(text)-1] == '\'':
		doubt = "has a spreadsheet's or a query's quotes"
	case strings.Contains(text, `\\`):
		doubt = "has two backslashes, which may stand for one"
	case mayHaveEscape(text):
		doubt = "has a backslash that may start an escape"
	case found == exponentForm:
		doubt = "looks like a long number that a spreadsheet has rounded"
	case found == groupedDigits:
		doubt = "looks like a number whose thousands have been separated"
	case found == zeroDecimals:
		doubt = "looks like a number that has been given decimals"
	default:
		return nil
	}
	return fmt.Errorf("%s %s: write each key as its events had it, or give --verbatim if this is how they did", api.Quote(text), doubt)
}
