package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// FieldInDoubt names one of some fields that the last record may have under another name, or returns "". It follows Lacks, and takes
// its result. isNeeded says that objects are flagged for the record. Otherwise no object reads the field, and the only
// sign of a rename is a column that the schema doesn't declare.
func (d *Decoder) FieldInDoubt(fields []schema.FieldID, lacks []Lack) (name string, isNeeded bool) {
	b := d.json.builder
	isAmbiguous := slices.ContainsFunc(lacks, func(l Lack) bool { return l.ambiguity != "" })
	for slot, field := range b.schema.Fields {
		switch isLacked := b.unexplained.has(slot); {
		case !slices.Contains(fields, field.ID):
		case isLacked && len(lacks) > 0, isAmbiguous && d.values[field.ID].IsAbsent():
			return field.Name, true
		case isLacked && !b.slots[slot].isUsed && len(d.json.undeclared) > 0:
			name = field.Name
		}
	}
	return name, false
}
