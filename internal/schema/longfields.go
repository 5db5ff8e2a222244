package schema

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
)

// LongFields lists the fields of a check's event whose strings are too long to be stored.
//
// A shopper chooses many of an event's strings. If one could make the event invalid, it would switch off every rule of
// the check. So a condition is tested on the whole string, and an object stores an abbreviation. Only an entity whose key is too
// long goes without the event, and no question can name that entity.
//
// The list also has the fields whose values are unknown: a number or a bool that was given such a string, and a field that
// can't be derived. An object that needs one of those lacks the event, and its shard marks that.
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

func (s *Schema) isUnknown(row Row, id FieldID) bool {
	if !IsTooLong(row[id]) {
		return false
	}
	field := s.FieldByID(id)
	return field == nil || field.Type != String || row[id] == underivable
}

// TakesLongRow is Object.Takes for a row that has LongFields. It also reports whether the object may lack some of the event, because of
// an unknown value. A sequence takes an item without such a value.
func (s *Schema) TakesLongRow(o *Object, row Row) (takes, lacks bool) {
	isUnknown := func(id FieldID) bool { return s.isUnknown(row, id) }
	isUndecided := func(c Condition) bool { return c.Op != Exists && c.Op != Absent && isUnknown(c.Field) }
	fails := func(c Condition) bool { return !isUndecided(c) && !c.holds(row[c.Field]) }
	switch {
	case row[o.Input].IsAbsent() || !o.hasGroup(row) || slices.ContainsFunc(o.Where, fails) || !o.TakesEvents():
		return false, false
	case isUnknown(o.Input) || slices.ContainsFunc(o.Where, isUndecided) || slices.ContainsFunc(o.DeleteConditions(), isUndecided):
		return false, true
	case o.Grouping != "" && isUnknown(o.Fields[0]):
		return false, true
	case o.Table != nil && o.Table.Deletes(row):
		return true, false // a deletion stores no value
	}
	return true, slices.ContainsFunc(o.Fields, isUnknown)
}

// AppendStored appends a row as objects store it: without its unknown values, and with its long strings abbreviated.
func (s *Schema) AppendStored(dst, row Row) Row {
	for id, value := range row {
		if s.isUnknown(row, FieldID(id)) {
			value = api.Value{}
		} else if IsTooLong(value) {
			value = api.StringValue(expr.Abbreviate(value.Text()))
		}
		dst = append(dst, value)
	}
	return dst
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
			result.NotSavedFor = append(result.NotSavedFor, s.omissionsOf(entity, row, long)...)
		}
	}
}

// omissionsOf names an entity that goes without the event in row, or else those of its objects that do.
func (s *Schema) omissionsOf(entity *Entity, row Row, long LongFields) (names []string) {
	if long.HasAny(entity.Key) {
		return []string{entity.Name}
	}
	for _, o := range entity.AllObjects() {
		if _, lacks := s.TakesLongRow(&o, row); lacks {
			names = append(names, FullName(entity.Name, o.Name))
		}
	}
	return names
}

// FullName names an object as card.spend does, and an entity's own times as card.seen.
func FullName(entity, object string) string { return entity + "." + cmp.Or(object, "seen") }

// GoesWithout reports whether ExplainLongFields has listed an object, or an entity's `seen` if object is empty.
func GoesWithout(result *api.Result, entity, object string) bool {
	return slices.Contains(result.NotSavedFor, FullName(entity, object))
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
