package ingest

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/wire/api"
)

// Several columns may fit one slot, as account_id and accountId do. One rule says which is read, in every format:
//
//   - In a record that names its own columns, a null and an unset Protobuf field give way to any value.
//   - If two columns fit equally well and differ, the record is invalid.
//   - Otherwise the one with the exact name is read. If the other differs, the record is ambiguous, since a new column may
//     have taken the place of the one that earlier records were read from.

// mayRival reports whether a column, by its name within any flattened object, may be what a slot was meant to be read from. By
// convention _id, @type and __op are a system's own. A column that the command copies has that other use.
func (p *plan) mayRival(local string) bool {
	first, _ := utf8.DecodeRuneInString(local)
	return (unicode.IsLetter(first) || unicode.IsDigit(first)) && !slices.Contains(p.Copies, local)
}

// raiseRival takes the current record's value in a column that fits a slot and isn't read for it.
func (b *builder) raiseRival(slot int, c *column, value api.Value) {
	switch {
	case !c.mayRival, value.IsAbsent(), value.Kind() == api.KindComposite, b.change != NoChange && b.isBesideRow(c):
	case value.String() == b.inputs[slot].String():
	case slot < b.markValue():
		b.raised = append(b.raised, raisedAmbiguity{ambiguity{rivalColumn, slot}, c.name})
	case slot == b.timeSlots[0]:
		b.raised = append(b.raised, raisedAmbiguity{ambiguity{rivalColumn, noSlot}, c.name})
	}
}

// nameOfRivalled takes the slot of a rivalColumn.
func (p *plan) nameOfRivalled(slot int) string {
	if slot == noSlot {
		return "time"
	}
	return p.slots[slot].name
}

// rivalValue is what shards keep of a rivalColumn. It must never change.
func rivalValue(slotName, column string) Value {
	return Value{ambiguousPrefix + "column for " + slotName, hashSettings([]string{column})}
}

// ignoredRivals lists the rivalValues that the mapping settles.
func (p *plan) ignoredRivals() (values []Value) {
	for _, column := range p.Ignore {
		for _, s := range p.slots[:p.firstDropped] {
			if strings.HasSuffix(fold(column), fold(s.name)) {
				values = append(values, rivalValue(s.name, column))
			}
		}
	}
	return values
}

func (p *plan) explainRival(a raisedAmbiguity) string {
	name := p.nameOfRivalled(a.slot)
	return fmt.Sprintf("%s is read from the column of that name, but %s fits it too and has another value. If that one is meant, give --rename %s. If not, give --ignore %s",
		name, api.Quote(a.column), argument(a.column+"="+name), argument(a.column))
}
