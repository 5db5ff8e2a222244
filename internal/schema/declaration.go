package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// A Declaration says which events a stream carries: those in which each listed field has one of its values. An empty one allows any
// event. It names fields, and not their IDs, so it holds for every version of a schema. It is immutable.
type Declaration []Allowed

// Allowed lists the values of a string field. The empty string stands for a field that is absent, and suits any type.
type Allowed struct {
	Field  string
	Values []string // sorted
}

// The limits of a declaration.
const (
	MaxDeclaredFields = 16
	MaxDeclaredValues = 64 // of one field
)

// ParseDeclaration reads settings such as "type=chargeback,refund" and "device_id=".
func ParseDeclaration(settings []string) (d Declaration, _ error) {
	for _, setting := range settings {
		field, list, found := strings.Cut(setting, "=")
		values := slices.Compact(slices.Sorted(strings.SplitSeq(list, ",")))
		switch {
		case !found || field == "":
			return nil, fmt.Errorf("%s is not FIELD=VALUE,..., or FIELD= for a field that the events never have", api.Quote(setting))
		case slices.ContainsFunc(d, func(a Allowed) bool { return a.Field == field }):
			return nil, fmt.Errorf("%s is given twice; list its values once, with commas", api.Quote(field))
		case len(d) == MaxDeclaredFields || len(values) > MaxDeclaredValues || len(setting) > api.MaxStringBytes:
			return nil, fmt.Errorf("takes at most %d fields, each with %d values and %d bytes", MaxDeclaredFields, MaxDeclaredValues, api.MaxStringBytes)
		}
		d = append(d, Allowed{field, values})
	}
	slices.SortFunc(d, func(a, b Allowed) int { return strings.Compare(a.Field, b.Field) })
	return d, nil
}

// String returns the setting that ParseDeclaration reads.
func (a Allowed) String() string { return a.Field + "=" + strings.Join(a.Values, ",") }

// Equal reports whether two declarations are the same.
func (d Declaration) Equal(other Declaration) bool {
	return slices.EqualFunc(d, other, func(a, b Allowed) bool { return a.Field == b.Field && slices.Equal(a.Values, b.Values) })
}

// Check returns an error if the declaration doesn't fit a schema.
func (d Declaration) Check(s *Schema) error {
	for _, a := range d {
		switch field := s.Field(a.Field); {
		case field == nil:
			return fmt.Errorf("the schema's fields don't include %s", api.Quote(a.Field))
		case field.Type != String && !a.IsAlwaysAbsent():
			return fmt.Errorf("%s is %s, and only a string's values can be declared", a.Field, field.Type.described())
		}
	}
	return nil
}

// FieldIn returns the field that the setting is about, or nil if a change of the schema has removed that. The setting then says nothing.
func (a Allowed) FieldIn(s *Schema) *Field {
	if field := s.Field(a.Field); field != nil && (field.Type == String || a.IsAlwaysAbsent()) {
		return field
	}
	return nil
}

// IsAlwaysAbsent reports whether no event has the field.
func (a Allowed) IsAlwaysAbsent() bool { return len(a.Values) == 1 && a.Values[0] == "" }

// Allows reports whether the field may have a value.
func (a Allowed) Allows(v api.Value) bool {
	return (v.IsAbsent() || v.Kind() == api.KindString) && slices.Contains(a.Values, v.Text())
}

// MayFeed reports whether an object may take some event that the declaration allows.
func (d Declaration) MayFeed(s *Schema, e *Entity, o *Object) bool {
	for _, a := range d {
		field := a.FieldIn(s)
		if field == nil {
			continue
		}
		isNeeded := o.Input == field.ID || o.NeededField() == field.ID || slices.Contains(e.Key, field.ID)
		mayTake := func(text string) bool {
			var value api.Value
			if text != "" {
				value = api.StringValue(text)
			}
			return (text != "" || !isNeeded) && !slices.ContainsFunc(o.Where, func(c Condition) bool { return c.Field == field.ID && !c.holds(value) })
		}
		if !slices.ContainsFunc(a.Values, mayTake) {
			return false
		}
	}
	return o.TakesEvents()
}

// FedObjects names the objects for which MayFeed holds.
func (d Declaration) FedObjects(s *Schema) (names []string) {
	for i := range s.Entities {
		e := &s.Entities[i]
		for _, o := range e.AllObjects() {
			if d.MayFeed(s, e, &o) {
				names = append(names, FullName(e.Name, o.Name))
			}
		}
	}
	return names
}
