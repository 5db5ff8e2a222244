package ingest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
)

// columns are those of a file that names them once, for all its rows.
type columns struct {
	all     []column
	source  []int // by slot: the column that feeds it, or noColumn
	ignored []int
	rivals  []rival
	watched []int    // the ignored columns, if a row may lack a value or have an ambiguous null
	clues   [][]clue // by column; nil unless the rows may be change records
	clash   error    // two columns mean the same
}

// rival is a column that fits a slot, but less well than another.
type rival struct{ slot, column int }

const noColumn = -1

func resolveColumns(p *plan, names []string) *columns {
	c := &columns{source: slices.Repeat([]int{noColumn}, len(p.slots))}
	best := make([]match, len(p.slots))
	for i, name := range names {
		c.all = append(c.all, p.resolve(name))
		for _, f := range c.all[i].feeds {
			if f.match > best[f.slot] {
				best[f.slot], c.source[f.slot] = f.match, i
			}
		}
	}
	for i, column := range c.all {
		for _, f := range column.feeds {
			if first := c.source[f.slot]; f.match == best[f.slot] && first != i && f.slot != p.dateSlot && !p.isDropped(f.slot) {
				c.clash = fmt.Errorf("columns %d (%s) and %d (%s) both mean %q: remove one, or choose with --rename or --ignore",
					first+1, api.Quote(names[first]), i+1, api.Quote(names[i]), p.slots[f.slot].name)
			}
			if f.match < best[f.slot] {
				c.rivals = append(c.rivals, rival{f.slot, i})
			}
		}
		// Data frames write their index under no name, or one of these.
		isIndex := column.name == "" || column.name == "Unnamed: 0" || column.name == "__index_level_0__"
		if !slices.Contains(c.source[:p.firstDropped], i) && !column.excluded && !isIndex {
			c.ignored = append(c.ignored, i)
		}
	}
	for i := range p.values {
		if p.expected.has(i) && (i >= len(p.schema.Fields) || p.slots[i].isUsed && (p.nonNull.has(i) || c.source[i] == noColumn || c.all[c.source[i]].besideRow != "")) {
			c.watched = c.ignored
		}
	}
	for _, name := range names {
		c.clues = append(c.clues, p.cluesIn(name, 0))
	}
	if !slices.ContainsFunc(append(slices.Concat(c.clues...), p.folderClues...), func(c clue) bool { return isTelltale(c.key) || c.isOfUnwrapped() }) {
		c.clues = nil
	}
	return c
}

// isUsed reports whether a column's values fill a slot, are compared with those that do, or tell the kind of a change record.
func (c *columns) isUsed(column int) bool {
	return slices.Contains(c.source, column) || slices.ContainsFunc(c.rivals, func(r rival) bool { return r.column == column }) ||
		c.clues != nil && slices.ContainsFunc(c.clues[column], func(c clue) bool { return !c.leads })
}

// checkChange returns nil if the current row is an event.
func (c *columns) checkChange(w *worker, valueOf func(column int) api.Value) error {
	w.clues = w.clues[:0]
	for column, clues := range c.clues {
		if len(clues) > 0 {
			first, value := len(w.clues), valueOf(column)
			w.noteClues(clues, value)
			if value.Kind() == api.KindComposite {
				w.markUnread(first)
			}
		}
	}
	err := w.checkChange(Headers{}, w.columnOf)
	for slot, column := range c.source {
		if column != noColumn && w.standsInForRow(slot, &c.all[column]) {
			w.inputs[slot] = input{}
		}
	}
	for i := 0; err == nil && i < len(c.rivals); i++ {
		w.raiseRival(c.rivals[i].slot, &c.all[c.rivals[i].column], valueOf(c.rivals[i].column))
	}
	return err
}

func (c *columns) hasAll(slots []int) bool {
	return !slices.ContainsFunc(slots, func(slot int) bool { return c.source[slot] == noColumn })
}

// found counts the slots that have a column.
func (c *columns) found() (n int) {
	for _, column := range c.source {
		if column != noColumn {
			n++
		}
	}
	return n
}

// check says what keeps the columns from making events.
func (c *columns) check(p *plan) error {
	for _, column := range c.all {
		if p.opens(column.name) && !c.hasColumnInside(column.name) {
			return fmt.Errorf("the mapping reads inside %s, but that is one column, such as JSON text, a list or a map: "+
				"export its members as columns of their own, or export the table as JSON", api.Quote(column.name))
		}
	}
	s := newSurvey(p)
	c.describe(s, p)
	return cmp.Or(s.checkNamed(p), c.clash)
}

func (c *columns) hasColumnInside(name string) bool {
	return slices.ContainsFunc(c.all, func(other column) bool { return other.name != name && IsWithin(other.name, name) })
}

// describe enters the columns in a survey.
func (c *columns) describe(s *survey, p *plan) {
	for slot, column := range c.source {
		s.named[slot] = column != noColumn
	}
	for _, i := range c.ignored {
		s.ignore(p, c.all[i].name)
	}
}

// watch notes which of the watched columns have a value in the current row.
func (w *worker) watch(c *columns, valueOf func(column int) api.Value) {
	w.uses, w.undeclared = w.uses[:0], w.undeclared[:0]
	for n, column := range c.watched {
		if value := valueOf(column); !value.IsAbsent() && (w.change == NoChange || !w.isConnectors(&c.all[column], c.clues[column])) {
			w.uses = append(w.uses, w.watched[n])
			if w.mayHoldNeeded(&c.all[column]) {
				w.undeclared = append(w.undeclared, undeclaredValue{column: c.all[column].name, value: value, beside: w.beside[n]})
			}
		}
	}
}
