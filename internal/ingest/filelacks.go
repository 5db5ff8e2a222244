package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
)

// A row that lacks a needed value refuses its file if it has an undeclared column, which may be the value under another name.
// What other rows have excuses nothing, since a producer may write both names for a while.

// columnUse describes the valid rows in which an undeclared column has had a value.
type columnUse struct {
	instead valueSet // what some of them lacked
}

// findRowLacks is findLacks for a file. A replay makes a row of every event, so the ID and the mark are needed even if no object is fed.
func (w *worker) findRowLacks(row schema.Row) {
	w.findLacks(row, w.hasColumn)
	need := func(value int) {
		if w.unexplained.has(value) {
			w.lacks = append(w.lacks, Lack{Value: w.plan.values[value], index: value})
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

// checkLacks refuses a file if an undeclared column may hold a value that its row lacks.
func (s *survey) checkLacks(p *plan) error {
	isAmbiguous := false
	for i, rows := range s.lacking {
		isAmbiguous = isAmbiguous || rows > 0 && len(s.standIns(i)) > 0
	}
	if !isAmbiguous {
		return nil
	}
	var names, columns, renames []string
	otherCures := ""
	for i, value := range p.values {
		standIns := s.standIns(i)
		if len(standIns) == 0 {
			continue
		}
		names, columns = append(names, s.absentSettings(p, i)...), append(columns, standIns...)
		switch likeliest := slices.IndexFunc(standIns, func(column string) bool { return resembles(column, value.Name) }); {
		case i == p.markValue():
			otherCures += ". If one marks the kind of a change, name it " + ChangeMark + ", with the values c, u, d and r"
		case i >= len(p.schema.Fields):
			otherCures += fmt.Sprintf(". If a part of the ID has two names, give both, as --id-from %s. That changes every ID, so rows that were loaded before need a repair: "+
				"an import with --disjoint would count them twice", argument(strings.Join(p.IDFrom, ",")+","+standIns[max(likeliest, 0)]))
		case likeliest >= 0:
			renames = append(renames, flagToRead(standIns[likeliest], &p.slots[i]))
		}
	}
	columns = slices.DeleteFunc(slices.Clone(s.ignored), func(name string) bool { return !slices.Contains(columns, name) })
	if len(renames) == 0 {
		renames = []string{fmt.Sprintf("--rename %s, or --flatten %s if it is inside that column", argument(columns[0]+"=FIELD"), argument(columns[0]))}
	}
	return errors.New("found no column for " + strings.Join(names, ", ") + " in rows that need one, but would ignore " + quoteAll(columns) + ", which such rows have" +
		". If a field is there under another name, say which, as " + strings.Join(slices.Compact(renames), " ") + otherCures +
		". If not, give " + absentFlag(names))
}

// flagToRead returns the flag that reads a field from a column.
func flagToRead(column string, s *slot) string {
	if dot := strings.LastIndexByte(column, '.'); dot > 0 && len(s.columns) == 0 && fold(column[dot+1:]) == fold(s.name) {
		return "--flatten " + argument(column[:dot])
	}
	return "--rename " + argument(column+"="+s.name)
}

func absentFlag(names []string) string { return "--absent " + argument(strings.Join(names, ",")) }
