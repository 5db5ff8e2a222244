package ingest

import (
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// NotCarriedError is the error of a sound record that is none of the events which Mapping.Carries declares.
type NotCarriedError string

func (e NotCarriedError) Error() string { return string(e) }

// isNeverCarried reports whether Mapping.Carries says that no record has a field.
func (p *plan) isNeverCarried(field string) bool {
	return slices.ContainsFunc(p.Carries, func(a schema.Allowed) bool { return a.Field == field && a.IsAlwaysAbsent() })
}

// checkCarried returns an error if a readable value of the last record that was built contradicts Mapping.Carries.
func (d *Decoder) checkCarried() error {
	for _, a := range d.json.Carries {
		field := a.FieldIn(d.json.schema)
		if field == nil {
			continue
		}
		switch value := d.values[field.ID]; {
		case a.Allows(value) || d.json.unreadable.has(d.json.slotOf(field.ID)):
		case value.IsAbsent():
			return NotCarriedError(fmt.Sprintf("%s: is missing, and the stream carries only %s", a.Field, a))
		case a.IsAlwaysAbsent():
			return NotCarriedError(fmt.Sprintf("%s: has a value, and the stream carries only events without it", a.Field))
		default:
			return NotCarriedError(fmt.Sprintf("%s: is %s, and the stream carries only %s", a.Field, api.Quote(value.String()), a))
		}
	}
	return nil
}

// ContradictsCarries reports whether what could be read of the last record shows it to be none of the events of Mapping.Carries.
func (d *Decoder) ContradictsCarries() bool { return d.wasBuilt && d.checkCarried() != nil }
