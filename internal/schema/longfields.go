package schema

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// LongFields lists the fields of a check's event whose strings are too long to be stored.
//
// A shopper chooses many of an event's strings. If one could make the event invalid, it would switch off every rule of
// the check. So the event is left out only of the entities and objects that need such a field. A condition on a string
// needs no storage, and is tested on the whole value.
type LongFields []FieldID

// IsTooLong reports whether a value is a string that Lately can't store.
func IsTooLong(v api.Value) bool { return len(v.Text()) > api.MaxStringBytes }

func (l *LongFields) add(id FieldID) {
	if !l.Has(id) {
		*l = append(*l, id)
	}
}

// Has reports whether the field is too long.
func (l LongFields) Has(id FieldID) bool { return slices.Contains(l, id) }

// HasAny reports whether any of the fields is too long.
func (l LongFields) HasAny(ids []FieldID) bool { return len(l) > 0 && slices.ContainsFunc(ids, l.Has) }

// NeededBy reports whether an object would have to store one of the fields, or compare it as a number or a bool.
func (l LongFields) NeededBy(o *Object) bool {
	converts := func(c Condition) bool { return l.Has(c.Field) && len(c.Ints)+len(c.Floats)+len(c.Bools) > 0 }
	return len(l) > 0 && (l.Has(o.Input) || l.HasAny(o.Fields) || slices.ContainsFunc(o.Where, converts))
}

// BindCheckEvent is Bind for the event of a check. Strings that are too long stay in the row, and it lists their fields.
// They make the event invalid only if they leave it no entity to update.
func (s *Schema) BindCheckEvent(row Row, event *api.Event) (undeclared int, long LongFields, err *api.Error) {
	undeclared, err = s.bind(row, event, &long)
	if err != nil || len(long) == 0 {
		return undeclared, long, err
	}
	if slices.ContainsFunc(s.Entities, func(e Entity) bool { return e.HasKey(row) && !long.HasAny(e.Key) }) {
		return undeclared, long, nil
	}
	undeclared, err = s.Bind(row, event) // for the error, which names the field
	return undeclared, nil, err
}

// BindCheckFields converts the values of a check's event. That is all that an event needs if it isn't to be saved.
func (s *Schema) BindCheckFields(row Row, event *api.Event, eventTime time.Time) (long LongFields, err *api.Error) {
	_, err = s.bindFields(row, event, eventTime, &long)
	return long, err
}

// ExplainLongFields notes in the result of a check's event which of its fields are too long, and what goes without the event.
func (s *Schema) ExplainLongFields(event *api.Event, result *api.Result) {
	if s.Derived == nil && !slices.ContainsFunc(event.Fields, func(f api.Field) bool { return IsTooLong(f.Value) }) {
		result.TooLong, result.NotSavedFor = nil, nil // an earlier schema may have had a derived field
		return
	}
	row := make(Row, s.RowLen())
	_, long, err := s.BindCheckEvent(row, event)
	if err != nil {
		return
	}
	result.TooLong, result.NotSavedFor = nil, nil
	for _, id := range long {
		result.TooLong = append(result.TooLong, s.FieldByID(id).Name)
	}
	for i := range s.Entities {
		if entity := &s.Entities[i]; entity.HasKey(row) {
			result.NotSavedFor = append(result.NotSavedFor, long.omissionsOf(entity, row)...)
		}
	}
}

// omissionsOf names an entity that goes without the event in row, or else those of its objects that do.
func (l LongFields) omissionsOf(entity *Entity, row Row) (names []string) {
	if l.HasAny(entity.Key) {
		return []string{entity.Name}
	}
	for _, o := range entity.AllObjects() {
		fails := func(c Condition) bool { return (!l.Has(c.Field) || len(c.Strings) > 0) && !c.holds(row[c.Field]) }
		if l.NeededBy(&o) && !row[o.Input].IsAbsent() && !slices.ContainsFunc(o.Where, fails) {
			names = append(names, omissionName(entity.Name, o.Name))
		}
	}
	return names
}

func omissionName(entity, object string) string { return entity + "." + cmp.Or(object, "seen") }

// GoesWithout reports whether ExplainLongFields has listed an object, or an entity's `seen` if object is empty.
func GoesWithout(result *api.Result, entity, object string) bool {
	return slices.Contains(result.NotSavedFor, omissionName(entity, object))
}

// LacksEvent reports whether a value should count the event of a result, and asks an object that goes without it.
func (v *CheckValue) LacksEvent(result *api.Result) bool {
	return v.Asks() && !v.LeavesEventOut() && GoesWithout(result, v.Entity, v.AskedObject())
}

// DescribeLongField says why the first such value of a row can't be stored, or returns "" if there is none.
func (s *Schema) DescribeLongField(row Row) string {
	for i := range s.Fields {
		if field := &s.Fields[i]; IsTooLong(row[field.ID]) {
			return fmt.Sprintf("%s has over %d bytes", field.Name, api.MaxStringBytes)
		}
	}
	for i := range s.DerivedFields() {
		if field := &s.Derived.Fields[i]; IsTooLong(row[field.ID]) {
			return field.Name + " can't be derived, since a number or a time is out of range"
		}
	}
	return ""
}
