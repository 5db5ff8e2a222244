package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// FieldsInDoubt returns those of some fields that the last record may have under another name. It follows Lacks, and takes its result.
// An entity's key is in doubt only if the record has some lack, since most kinds of event feed only some types of entity.
func (d *Decoder) FieldsInDoubt(fields []schema.FieldID, lacks []Lack) (doubted []schema.FieldID) {
	b := d.json.builder
	isAmbiguous := slices.ContainsFunc(lacks, func(l Lack) bool { return l.ambiguity != "" })
	for slot, field := range b.schema.Fields {
		if !slices.Contains(fields, field.ID) || !d.values[field.ID].IsAbsent() {
			continue
		}
		isKey := slices.ContainsFunc(b.objects, func(o fedObject) bool { return slices.Contains(o.key, slot) })
		if isAmbiguous || b.unexplained.has(slot) && (!isKey || len(lacks) > 0) {
			doubted = append(doubted, field.ID)
		}
	}
	return doubted
}
