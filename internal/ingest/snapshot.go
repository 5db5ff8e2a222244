package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// The records of a table's snapshot are rows, and no events. They have no ID and no time of their own, so their key takes the place of
// those in finding a file's header. The schema has one entity type; see schema.ForRowsOf.

// EventOnlyFlags are those of AddFlags that mean nothing for a snapshot.
var EventOnlyFlags = []string{"changes", "id-from", "uncompared", "make-ids", "parts", "time-from"}

func (m *Mapping) isOfSnapshot() bool { return !m.SnapshotAsOf.IsZero() }

// addSnapshotSlots takes the place of the slots of the ID and the time. It lists the slots of the key that need a column.
func (p *plan) addSnapshotSlots() error {
	if len(p.Changes)+len(p.IDFrom)+len(p.TimeFrom)+len(p.renamedTo("id"))+len(p.renamedTo("time")) > 0 || p.MakeIDs {
		return errors.New("a snapshot's rows have no ID, time or kind of change, so the mapping can't name any; --as-of gives the time of them all")
	}
	p.timeSlots = []int{p.addSlot("time", schema.String, nil)}
	p.slots[p.timeSlots[0]].constant = api.StringValue("-") // so that no column feeds it
	for _, field := range p.schema.Sources(p.schema.Entities[0].Key...) {
		if i := p.slotOf(field); i != noSlot && p.slots[i].constant.IsAbsent() && !slices.Contains(p.Absent, p.slots[i].name) {
			p.keySlots = append(p.keySlots, i)
		}
	}
	if len(p.keySlots) == 0 {
		return errors.New("some part of the key must come from a column")
	}
	return nil
}

// anchorSlot returns a slot that every row fills, and whose column therefore tells a row from a title or a second header.
func (p *plan) anchorSlot() int {
	if p.isOfSnapshot() {
		return p.keySlots[0]
	}
	return p.timeSlots[0]
}

// checkKeyNamed is the part of checkNamed for a snapshot.
func (s *survey) checkKeyNamed(p *plan, others string) error {
	for _, i := range p.keySlots {
		if name := p.slots[i].name; !s.named[i] {
			return fmt.Errorf("there is no %q column%s: name the column of keys, as --rename COLUMN=%s", name, others, name)
		}
	}
	return nil
}

// looksLikeRow reports whether a line above the header, with as many cells, may be a row. A title has no time in that column, but any
// text may be a key.
func (t *table) looksLikeRow(cells []cell, p *plan) bool {
	anchor := cells[t.source[p.anchorSlot()]].text
	filled := len(slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return c.text == "" }))
	if p.isOfSnapshot() {
		return filled >= min(2, t.width) && anchor != ""
	}
	return filled >= 2 && strings.ContainsAny(anchor, "0123456789")
}

// EndsOpen follows Read, and reports whether the file is CSV whose last line has no line break, so that its last cell may be cut short.
// A record of any other format shows where it ends.
func (r *Reader) EndsOpen() bool {
	return r.file.columns != nil && r.file.text != nil && r.file.text.endsOpen
}

// HasColumnFor follows Read, and reports whether the file has a column for a field, or for one from which it is derived.
func (r *Reader) HasColumnFor(field schema.FieldID) bool {
	return slices.ContainsFunc(r.plan.schema.Sources(field), func(source schema.FieldID) bool {
		i := r.plan.slotOf(source)
		return i != noSlot && (r.survey.named[i] || r.plan.slots[i].inFolder)
	})
}
