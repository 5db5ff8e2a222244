package ingest

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/api"
)

// KeyList says how to read a file that has one key to a line, with commas between its parts.
type KeyList struct {
	Entity   string
	Fields   []string // of its key
	Encoding string   // as in a Mapping
	Verbatim bool     // the keys are as they are written, whatever they look like
}

// Read returns the keys. A header of the fields' names is optional, and may have them in any order.
//
// The list is for erasing, where a misread key would reach nothing, or another entity, and still succeed. So what an
// export seems to have done to a key is refused, and never undone as it is for an event.
func (l KeyList) Read(source Source) (keys [][]string, err error) {
	text, err := source.text(l.Encoding, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(text)
	reader.FieldsPerRecord = -1
	header := l.Fields
	for {
		cells, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(keys) == 0:
			return nil, errors.New("there are no keys")
		case errors.Is(err, io.EOF):
			return keys, nil
		case err != nil:
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		isHeader := !slices.ContainsFunc(l.Fields, func(field string) bool { return indexOfName(cells, field) < 0 })
		switch {
		case strings.TrimSpace(strings.Join(cells, "")) == "":
			continue
		case len(cells) != len(l.Fields) || slices.Contains(cells, ""):
			return nil, fmt.Errorf("line %d must have one key of %s (%s), and nothing else; only commas separate values",
				line, l.Entity, strings.Join(l.Fields, ", "))
		case isHeader && len(keys) == 0:
			header = cells
			continue
		case isHeader && !l.Verbatim:
			return nil, fmt.Errorf("line %d is a header, so the lines above it may be no keys: remove the titles, or else that header", line)
		}
		var key []string
		for _, field := range l.Fields {
			part := cells[indexOfName(header, field)]
			if err := l.checkPart(part); err != nil {
				return nil, fmt.Errorf("line %d: %s: %w", line, field, err)
			}
			key = append(key, part)
		}
		keys = append(keys, key)
	}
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
	switch _, hasZeroDecimals := cutZeroDecimals(text); {
	case text != strings.TrimSpace(text) || strings.Contains(text, byteOrderMark):
		doubt = "has spaces or a byte-order mark around it"
	case strings.ContainsAny(text, "\t\r\n;"):
		doubt = "looks like several values"
	case unguard(text) != text || len(text) > 2 && text[0] == '\'' && text[len(text)-1] == '\'':
		doubt = "has a spreadsheet's or a query's quotes"
	case looksRounded(text):
		doubt = "looks like a long number that a spreadsheet has rounded"
	case hasZeroDecimals:
		doubt = "looks like a number that has been given decimals"
	default:
		return nil
	}
	return fmt.Errorf("%s %s: write each key as its events had it, or give --verbatim if this is how they did", api.Quote(text), doubt)
}
