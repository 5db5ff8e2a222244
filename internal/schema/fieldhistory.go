package schema

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
)

// A shard remembers an event by a fingerprint of the fields that were declared when it was saved. To tell a retry from
// another event after the fields have changed, a sender must be able to compute that fingerprint again.

// DroppedField is a field that an earlier version declared.
type DroppedField struct {
	Field
	DroppedIn uint32 `json:"dropped_in"`
}

// RememberFields records the fields of old, the version that s follows, if they or any earlier ones differ from its own.
// It also records the key fields of the types and checks that s drops. It completes Evolve in a cluster whose nodes all know these records.
func (s *Schema) RememberFields(old *Schema) {
	s.rememberKeys(old)
	s.rememberCheckKeys(old)
	s.FieldsKnownFrom, s.DroppedFields = old.FieldsKnownFrom, slices.Clone(old.DroppedFields)
	for _, field := range old.Fields {
		if s.FieldByID(field.ID) == nil {
			s.DroppedFields = append(s.DroppedFields, DroppedField{field, s.Version})
		}
	}
	if s.FieldsKnownFrom == 0 && !slices.Equal(s.Fields, old.Fields) {
		s.FieldsKnownFrom = old.Version
	}
}

// BindDropped adds to a bound row the event's values for dropped fields. It leaves out a value that doesn't fit, since
// an undeclared field never makes an event invalid.
func (s *Schema) BindDropped(row Row, fields []api.Field) {
	for i := range s.DroppedFields {
		dropped := &s.DroppedFields[i]
		for _, given := range fields {
			if given.Name != dropped.Name || given.Value.IsAbsent() {
				continue
			}
			if value, err := dropped.Type.Convert(given.Value); err == nil {
				row[dropped.ID] = value
			} else if IsTooLong(given.Value) {
				row[dropped.ID] = dropped.Type.keepLong(given.Value)
			}
		}
	}
}
