package ingest

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// table turns the cells of a CSV row into an event.
type table struct {
	dialect
	names    []string // of the columns, as the header spells them
	id, time int
	columns  []column
	ignored  []string // columns that the schema doesn't declare
	zone     *time.Location
}

type column struct {
	index int
	field *schema.Field
}

// findHeader reports whether line, under some separator, names the columns that every event needs.
func findHeader(line, newline string, rename map[string]string) (names []string, d dialect, ok bool) {
	for _, separator := range []byte(",;\t|") {
		d = dialect{separator: separator, newline: newline}
		cells, _, err := d.split(line, nil)
		if err != nil {
			continue
		}
		names = names[:0]
		for _, c := range cells {
			names = append(names, strings.TrimSpace(c.text))
		}
		if len(columnsNamed(names, "id", rename)) > 0 && len(columnsNamed(names, "time", rename)) > 0 {
			d.width = len(names)
			return names, d, true
		}
	}
	return nil, d, false
}

// columnsNamed finds the columns for a field: those renamed to it, or else those spelled exactly like it, or else
// those that differ only in case and punctuation, as "Card ID" does from card_id.
func columnsNamed(names []string, field string, rename map[string]string) []int {
	var renamed, exact, loose []int
	for i, name := range names {
		switch to, isRenamed := rename[name]; {
		case isRenamed && to == field:
			renamed = append(renamed, i)
		case isRenamed:
		case name == field:
			exact = append(exact, i)
		case fold(name) == fold(field):
			loose = append(loose, i)
		}
	}
	switch {
	case len(renamed) > 0:
		return renamed
	case len(exact) > 0:
		return exact
	}
	return loose
}

func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

func newTable(names []string, d dialect, s *schema.Schema, options *Mapping) (*table, error) {
	zone, err := options.zone()
	if err != nil {
		return nil, err
	}
	t := &table{dialect: d, names: names, zone: zone}
	for from, to := range options.Rename {
		if !slices.Contains(names, from) {
			return nil, fmt.Errorf("--rename: the header has no column %s", api.Quote(from))
		}
		if to != "id" && to != "time" && s.Field(to) == nil {
			return nil, fmt.Errorf("--rename: the schema has no field %s", api.Quote(to))
		}
	}

	used := make([]bool, len(names))
	var ambiguous error
	find := func(field string) int {
		found := slices.DeleteFunc(columnsNamed(names, field, options.Rename), func(i int) bool {
			_, renamed := options.Rename[names[i]]
			return !renamed && names[i] != field && s.Field(names[i]) != nil // it is another field's own column
		})
		if len(found) == 0 {
			return -1
		}
		if len(found) > 1 {
			ambiguous = fmt.Errorf("columns %d and %d of the header both mean %q: remove or rename one", found[0]+1, found[1]+1, field)
		}
		used[found[0]] = true
		return found[0]
	}
	if t.id, t.time = find("id"), find("time"); t.id < 0 || t.time < 0 {
		return nil, errors.New(`the header needs the columns "id" and "time", apart from the schema's fields`)
	}
	for i := range s.Fields {
		if index := find(s.Fields[i].Name); index >= 0 {
			t.columns = append(t.columns, column{index, &s.Fields[i]})
		}
	}
	for i, name := range names {
		if !used[i] && name != "" {
			t.ignored = append(t.ignored, api.Quote(name))
		}
	}
	return t, ambiguous
}

func (t *table) event(cells []cell, fields []api.Field) (api.Event, error) {
	if t.isBlankOrHeader(cells) {
		return api.Event{}, errBlank
	}
	if len(cells) != t.width {
		// Even an empty extra cell may mean that an unquoted 1,299 has pushed every later value aside.
		return api.Event{}, fmt.Errorf("the header has %d cells, and this row has %d (a value that contains %q needs quotes)", t.width, len(cells), t.separator)
	}
	id, err := cells[t.id].value(schema.String)
	if err != nil {
		return api.Event{}, fmt.Errorf("id: %w", err)
	}
	at, err := parseTime(cells[t.time].text, t.zone)
	if err != nil {
		return api.Event{}, fmt.Errorf("time: %w", err)
	}
	for _, c := range t.columns {
		text, err := cells[c.index].value(c.field.Type)
		if err != nil {
			return api.Event{}, fmt.Errorf("%s: %w", c.field.Name, err)
		}
		if text != "" {
			fields = append(fields, api.String(c.field.Name, text))
		}
	}
	return api.Event{ID: id, Time: at, Fields: fields}, nil
}

// isBlankOrHeader spots rows of bare separators, and the headers inside files that were joined with cat.
func (t *table) isBlankOrHeader(cells []cell) bool {
	if len(cells) == t.width && cells[t.time].text != "" {
		return strings.TrimPrefix(cells[t.time].text, "\uFEFF") == t.names[t.time] &&
			slices.EqualFunc(cells[1:], t.names[1:], func(c cell, name string) bool { return c.text == name })
	}
	return !slices.ContainsFunc(cells, func(c cell) bool { return c.text != "" })
}

var (
	roundedBySpreadsheet = regexp.MustCompile(`^\d\.\d{1,9}E\+\d\d$`)
	thousandsOrDecimals  = regexp.MustCompile(`^-?[1-9]\d{0,2}\.000$`)
)

// value returns the cell's text, or "" if it is absent. It refuses what the schema would convert without complaint
// to something other than what was meant.
func (c cell) value(t schema.Type) (string, error) {
	text := c.text
	switch {
	case !c.quoted && (text == "NULL" || text == "null" || text == `\N`):
		return "", nil
	case !utf8.ValidString(text):
		return "", errNotUTF8
	case t == schema.String && looksRounded(text):
		return "", errRounded(text)
	case t == schema.Int && strings.HasSuffix(text, ".000") && thousandsOrDecimals.MatchString(text):
		return "", fmt.Errorf("%s may have a thousands point or decimals: write whole numbers without either", api.Quote(text))
	case t != schema.String:
		return trimPadding(text), nil
	}
	return text, nil
}

func looksRounded(text string) bool {
	return len(text) > 4 && text[len(text)-3] == '+' && roundedBySpreadsheet.MatchString(text)
}

func errRounded(text string) error {
	return fmt.Errorf("%s looks like a long number that a spreadsheet has rounded: export it again, with that column as text", api.Quote(text))
}

// exportLayouts are how databases write a time with its zone, where that isn't RFC 3339.
var exportLayouts = []string{
	"2006-01-02 15:04:05-07", "2006-01-02 15:04:05-0700", "2006-01-02 15:04:05 -0700", "2006-01-02 15:04:05 Z07:00", "2006-01-02 15:04:05 UTC",
}

func parseTime(text string, zone *time.Location) (time.Time, error) {
	switch {
	case text == "":
		return time.Time{}, errors.New("is missing")
	case looksRounded(text):
		return time.Time{}, errRounded(text)
	}
	at, strictErr := api.ParseTime(text)
	if strictErr == nil {
		return at, nil
	}
	spaced := text
	if len(text) > 10 && text[10] == 'T' {
		spaced = text[:10] + " " + text[11:]
	}
	for _, layout := range exportLayouts {
		if at, err := time.Parse(layout, spaced); err == nil {
			return at, nil
		}
	}
	wall, err := time.Parse(time.DateTime, spaced)
	switch {
	case err != nil:
		return time.Time{}, strictErr
	case zone == nil:
		return time.Time{}, fmt.Errorf("%s has no time zone offset: say which zone the file is in, as --time-zone UTC", api.Quote(text))
	}
	return inZone(wall, zone)
}

// inZone finds the one instant at which clocks in zone showed wall.
func inZone(wall time.Time, zone *time.Location) (time.Time, error) {
	var found []time.Time
	for _, nearby := range []time.Duration{-api.Day, api.Day} {
		_, offset := wall.Add(nearby).In(zone).Zone()
		at := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := at.In(zone).Zone(); actual == offset && !slices.ContainsFunc(found, at.Equal) {
			found = append(found, at)
		}
	}
	if len(found) != 1 {
		return time.Time{}, fmt.Errorf("%s came %d times in %s, where the clocks changed: write it with an offset", wall.Format(time.DateTime), len(found), zone)
	}
	return found[0], nil
}
