package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
)

// A row that would flag a stream refuses its file: it lacks a needed value, or has an ambiguous null. What other rows have
// excuses no lack, since a producer may write both names for a while. A null is judged by the rows of all the files (companions.go).
//
// A file may be about only some types of entity, whereas a stream's later records can't be seen. So a file passes if its rows lack
// only keys that it has no column for, and have no undeclared values.

// LackError refuses files whose only fault is that rows lack needed values, which no other column can hold.
type LackError struct{ error }

// columnUse describes the valid rows in which an undeclared column has had a value.
type columnUse struct {
	instead valueSet // what some of them lacked
}

// findRowLacks is findLacks for a file. A replay makes a row of every event, so the ID and the mark are needed even if no object is fed.
func (w *worker) findRowLacks(row schema.Row) {
	w.findLacks(row, w.hasColumn, w.mayHaveMoved)
	need := func(value int) {
		if w.unexplained.has(value) {
			w.lacks = append(w.lacks, Lack{Value: w.plan.values[value], index: value, isNull: w.ambiguousNulls.has(value)})
		}
	}
	for i := len(w.schema.Fields); i <= w.markValue(); i++ {
		need(i)
	}
	if w.AlsoNeeded != nil {
		for _, field := range w.AlsoNeeded(row) {
			if i := w.slotOf(field); i != noSlot && w.slots[i].isUsed {
				need(i)
			}
		}
	}
}

// standIns lists the undeclared columns that may be a value under another name.
func (s *survey) standIns(value int) []string {
	return slices.DeleteFunc(slices.Clone(s.ignored), func(name string) bool { return !s.uses[name].instead.has(value) })
}

// standInsOf lists the undeclared columns that may hold any of the counted values.
func (s *survey) standInsOf(c *lackCounts) []string {
	return slices.DeleteFunc(slices.Clone(s.ignored), func(name string) bool {
		for value, kinds := range c.kinds {
			if len(kinds) > 0 && s.uses[name].instead.has(value) {
				return false
			}
		}
		return true
	})
}

// lacksOnlyOtherEntities reports whether all that the rows lack is keys which the file can't have under any name.
func (s *survey) lacksOnlyOtherEntities() bool {
	for i, rows := range s.lacking.records {
		if rows > 0 && (s.lacking.notAsKey.has(i) || s.named[i]) {
			return false
		}
	}
	return len(s.standInsOf(&s.lacking)) == 0
}

// checkLacks refuses a file whose rows lack needed values, and names every setting that it needs.
func (s *survey) checkLacks(p *plan) error {
	names := s.allSettings(p, &s.lacking)
	if len(names) == 0 || s.lacksOnlyOtherEntities() {
		return nil
	}
	cause := "found no column for " + strings.Join(names, ", ") + " in rows that need one"
	if columns := s.standInsOf(&s.lacking); len(columns) > 0 {
		cause += ", but would ignore " + quoteAll(columns) + ", which such rows have" + s.adviseRenames(p, &s.lacking)
	} else {
		cause += ". If the events have such values, export them too"
	}
	return errors.New(cause + ". If not, give " + AbsentFlag(names))
}

// checkNulls refuses a file whose rows have nulls that are ambiguous by all that has been read.
func (s *survey) checkNulls(p *plan) error {
	names, columns := s.ambiguousNulls(p)
	if len(names) == 0 {
		return nil
	}
	return errors.New("found a null or an empty cell for " + strings.Join(names, ", ") + " in rows that need a value, but would ignore " + quoteAll(columns) +
		", which such rows have, and no row has beside another value for it. If a field is there under another name, export both as one column, or in JSON give both, as --rename OLD=FIELD,NEW=FIELD" +
		s.adviseOnID(p, &s.nulls, func(value int) []string { return s.suspectsOf(p, value) }) + ". If not, give " + p.flagsForNulls(names))
}

// adviseRenames says how to read the lacked values from the undeclared columns of their rows.
func (s *survey) adviseRenames(p *plan, c *lackCounts) string {
	var renames []string
	for i, value := range p.values[:len(p.schema.Fields)] {
		standIns := s.standIns(i)
		if likeliest := slices.IndexFunc(standIns, func(column string) bool { return resembles(column, value.Name) }); likeliest >= 0 && len(c.kinds[i]) > 0 {
			renames = append(renames, flagToRead(standIns[likeliest], &p.slots[i]))
		}
	}
	if first := s.standInsOf(c)[0]; len(renames) == 0 {
		renames = []string{fmt.Sprintf("--rename %s, or --flatten %s if it is inside that column", argument(first+"=FIELD"), argument(first))}
	}
	advice := ". If a field is there under another name, say which, as " + strings.Join(slices.Compact(renames), " ") + s.adviseOnID(p, c, s.standIns)
	if len(s.standIns(p.markValue())) > 0 {
		advice += ". If one marks the kind of a change, name it " + ChangeMark + ", with the values c, u, d and r"
	}
	return advice
}

// adviseOnID says how to read the counted parts of the ID from the undeclared columns of their rows.
func (s *survey) adviseOnID(p *plan, c *lackCounts, standInsOf func(value int) []string) (advice string) {
	for i := len(p.schema.Fields); i < p.markValue(); i++ {
		if standIns := standInsOf(i); len(standIns) > 0 && c.records[i] > 0 {
			likeliest := slices.IndexFunc(standIns, func(column string) bool { return resembles(column, p.values[i].Name) })
			advice += fmt.Sprintf(". If a part of the ID has two names, give both, as --id-from %s. That changes every ID, so rows that were loaded before need a repair: "+
				"an import with --disjoint would count them twice", argument(strings.Join(p.IDFrom, ",")+","+standIns[max(likeliest, 0)]))
		}
	}
	return advice
}

// flagToRead returns the flag that reads a field from a column.
func flagToRead(column string, s *slot) string {
	if dot := strings.LastIndexByte(column, '.'); dot > 0 && len(s.columns) == 0 && fold(column[dot+1:]) == fold(s.name) {
		return "--flatten " + argument(column[:dot])
	}
	return "--rename " + argument(column+"="+s.name)
}

// AbsentFlag returns the flag that explains the lack of some values.
func AbsentFlag(names []string) string { return "--absent " + argument(strings.Join(names, ",")) }
