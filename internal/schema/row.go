package schema

import (
	"time"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/wire/api"
)

// Row holds one event's declared fields, converted to their types and indexed by FieldID. Row[EventID] is its ID.
type Row []api.Value

// RowLen returns the length of this schema's rows.
func (s *Schema) RowLen() int { return int(s.LastField) + 1 }

// ForBinding returns a schema that binds events as s does, in a time that grows only with their own fields. Neither may be changed afterwards.
func (s *Schema) ForBinding() *Schema {
	const searchIsAsFastUpTo = 16
	if len(s.Fields) <= searchIsAsFastUpTo {
		return s
	}
	indexed := *s
	indexed.fieldsByName = make(map[string]*Field, len(s.Fields))
	for i := range s.Fields {
		indexed.fieldsByName[s.Fields[i].Name] = &s.Fields[i]
	}
	return &indexed
}

// Bind fills row, of length RowLen, from an event. It checks everything that can be checked without a clock: the ID,
// the time, each value, the requirements, and that the event carries some entity's key. It also returns how many of
// the event's fields are undeclared. It allocates only for an error, or to turn a number into a string.
func (s *Schema) Bind(row Row, event *api.Event) (undeclared int, err *api.Error) {
	return s.bind(row, event, nil)
}

// CheckEnvelope is the part of Bind that no schema changes. It checks the event's ID and time.
func CheckEnvelope(event *api.Event) *api.Error {
	switch {
	case event.ID == "":
		return api.Errorf(api.CodeInvalid, "id: is missing")
	case len(event.ID) > api.MaxStringBytes:
		return api.Errorf(api.CodeInvalid, "id: %v", tooLong(len(event.ID)))
	case !utf8.ValidString(event.ID):
		return api.Errorf(api.CodeInvalid, "id: is not valid UTF-8")
	}
	if err := api.CheckTime(event.Time); err != nil {
		return api.Errorf(api.CodeInvalid, "time: %v", err)
	}
	return nil
}

func (s *Schema) bind(row Row, event *api.Event, long *LongFields) (undeclared int, err *api.Error) {
	if err := CheckEnvelope(event); err != nil {
		return 0, err
	}
	undeclared, err = s.bindFields(row, event, event.Time, long)
	if err != nil {
		return undeclared, err
	}
	return undeclared, s.CheckRow(row)
}

// CheckRow is the part of Bind that looks at the converted values together: the requirements, and the keys.
func (s *Schema) CheckRow(row Row) *api.Error {
	if err := s.checkRequired(row); err != nil {
		return err
	}
	return s.checkKeyed(row)
}

// bindFields is the part of Bind that converts and derives each value. It accepts strings that are too long only if it has somewhere to list them.
func (s *Schema) bindFields(row Row, event *api.Event, eventTime time.Time, long *LongFields) (undeclared int, err *api.Error) {
	clear(row)
	row[EventID] = api.StringValue(event.ID)
	for i := range event.Fields {
		given := &event.Fields[i]
		field := s.Field(given.Name)
		if field == nil {
			undeclared++
			continue
		}
		value, err := field.Type.Convert(given.Value)
		if err != nil && long != nil && IsTooLong(given.Value) && (field.Type == List || !given.Value.IsArray()) {
			value, err = field.Type.keepLong(given.Value), nil
			long.add(field.ID)
		}
		switch {
		case err != nil:
			return undeclared, api.Errorf(api.CodeInvalid, "%s: %v", field.Name, err)
		case !utf8.ValidString(value.Text()):
			return undeclared, api.Errorf(api.CodeInvalid, "%s: is not valid UTF-8", field.Name)
		case row[field.ID].IsAbsent():
			row[field.ID] = value
		case row[field.ID] != value && !value.IsAbsent():
			return undeclared, api.Errorf(api.CodeInvalid, "%s: is given twice, with different values", field.Name)
		}
	}
	if s.Derived != nil {
		return undeclared, s.bindDerived(row, eventTime, long)
	}
	return undeclared, nil
}

// MeetsRequirements reports whether a row has every field that the schema requires of it.
func (s *Schema) MeetsRequirements(row Row) bool { return s.checkRequired(row) == nil }

func (s *Schema) checkRequired(row Row) *api.Error {
	for _, required := range s.Require {
		if !required.Where.Matches(row) {
			continue
		}
		for _, id := range required.Fields {
			if row[id].IsAbsent() {
				return api.Errorf(api.CodeInvalid, "%s: is missing, and the schema requires it of this event", s.FieldByID(id).Name)
			}
		}
	}
	return nil
}

func (s *Schema) checkKeyed(row Row) *api.Error {
	for i := range s.Entities {
		if s.Entities[i].HasKey(row) {
			return nil
		}
	}
	keys := ""
	for i := range s.Entities {
		if i > 0 {
			keys += ", "
		}
		keys += s.fieldNames(s.Entities[i].Key, " with ")
	}
	return api.Errorf(api.CodeInvalid, "the event carries no entity's key: it needs one of %s", keys)
}

func (s *Schema) fieldNames(ids []FieldID, separator string) string {
	names := ""
	for i, id := range ids {
		if i > 0 {
			names += separator
		}
		names += s.FieldByID(id).Name
	}
	return names
}

// HasKey reports whether the event in row carries every field of the entity's key.
func (e *Entity) HasKey(row Row) bool {
	for _, id := range e.Key {
		if row[id].IsAbsent() {
			return false
		}
	}
	return true
}

// Takes reports whether the event in row updates the object: it matches Where and carries the input field. Objects
// without one have EventID there, which every event carries.
func (o *Object) Takes(row Row) bool {
	return !row[o.Input].IsAbsent() && o.Where.Matches(row) && o.TakesEvents() && o.hasGroup(row)
}

// BindWhatFits fills row with the values that fit their fields, and leaves out the others. It serves to find the
// entities of an invalid event.
func (s *Schema) BindWhatFits(row Row, event *api.Event) {
	clear(row)
	row[EventID] = api.StringValue(event.ID)
	for _, given := range event.Fields {
		if field := s.Field(given.Name); field != nil {
			if value, err := field.Type.Convert(given.Value); err == nil && !value.IsAbsent() {
				row[field.ID] = value
			} else if IsTooLong(given.Value) && row[field.ID].IsAbsent() { // a derived key may be a part of it
				row[field.ID] = field.Type.keepLong(given.Value)
			}
		}
	}
	s.Derive(row, event.Time)
	for id := range row {
		if IsTooLong(row[id]) {
			row[id] = api.Value{}
		}
	}
}
