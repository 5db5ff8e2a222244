package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// ip_prefix gives null for text that is no address, which suits one odd event. If it does so for every record, the data has
// its values in another form, such as addresses in hexadecimal, and the objects that need the derived field would get nothing.

// neededDerivation is a derived field that objects need, and that the mapping doesn't let be null.
type neededDerivation struct {
	*schema.DerivedField
	sources []schema.FieldID
}

// derivationCount describes the valid records that have all the sources of a neededDerivation.
type derivationCount struct {
	derived, null int
	example       string // of a null
}

// addDerivations follows addNeeds. It leaves out a field whose expression has the word null, since that one is meant to have none.
func (p *plan) addDerivations() {
	for i := range p.schema.DerivedFields() {
		field := &p.schema.DerivedFields()[i]
		isNeededBy := func(o fedObject) bool {
			return o.isFed && slices.ContainsFunc(o.tests, func(c schema.Condition) bool { return c.Field == field.ID && c.Op != schema.Absent })
		}
		sources := p.schema.Sources(field.ID)
		if len(sources) > 0 && slices.ContainsFunc(p.objects, isNeededBy) && !p.allowsNull(field.Name) && !slices.Contains(words(field.Derive), "null") {
			p.derivations = append(p.derivations, neededDerivation{field, sources})
		}
	}
}

// mayBeMisread reports whether ip_prefix may have taken an address in hexadecimal for a decimal number, as it does if that has no letter.
func (d neededDerivation) mayBeMisread(row schema.Row) bool {
	hasEightDigits := func(id schema.FieldID) bool {
		return len(row[id].Text()) == 8 && strings.Trim(row[id].Text(), "0123456789") == ""
	}
	return slices.ContainsFunc(d.sources, hasEightDigits) && strings.Contains(d.Derive, "ip_prefix")
}

func (s *survey) noteDerivations(p *plan, row schema.Row, line int) {
	for i, d := range p.derivations {
		switch count := &s.derivations[i]; {
		case !row[d.ID].IsAbsent():
			if !d.mayBeMisread(row) {
				count.derived++
			}
		case !slices.ContainsFunc(d.sources, func(id schema.FieldID) bool { return row[id].IsAbsent() }):
			if count.null++; count.example == "" {
				count.example = onLine(line, p.schema.FieldByID(d.sources[0]).Name+" is "+api.Quote(row[d.sources[0]].String()))
			}
		}
	}
}

func (c *derivationCount) add(batch derivationCount) {
	c.derived, c.null = c.derived+batch.derived, c.null+batch.null
	if c.example == "" {
		c.example = batch.example
	}
}

// checkDerivations refuses data from which a needed field can never be derived.
func (s *survey) checkDerivations(p *plan) error {
	for i, d := range p.derivations {
		if count := s.derivations[i]; count.null > 0 && count.derived == 0 {
			return fmt.Errorf("%s is null in these events, since %s can't use their values (%s), so the objects that need it would get nothing. "+
				"Write the values as live events have them, such as an address as text. If these events have no %[1]s, give %[4]s",
				d.Name, api.Quote(d.Derive), count.example, nullableFlag([]string{d.Name}))
		}
	}
	return nil
}

func (s *survey) derivationNotes(p *plan) (notes []string) {
	for i, d := range p.derivations {
		if count := s.derivations[i]; count.null > 0 && count.derived > 0 {
			notes = append(notes, fmt.Sprintf("some events have no %s, since %s can't use their values (%s): there are %d", d.Name, api.Quote(d.Derive), count.example, count.null))
		}
	}
	return notes
}

// withoutDerived returns the names that aren't those of derived fields.
func (p *plan) withoutDerived(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return p.schema.Field(name) == nil && p.schema.AnyField(name) != nil })
}
