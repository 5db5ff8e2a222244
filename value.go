package lately

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

// Field is a named value of an event or a sequence's item.
type Field struct {
	Name  string
	Value Value
}

// String returns a string field. An empty string means that the field is absent.
func String(name, v string) Field { return Field{name, Value{api.StringValue(v)}} }

// Int returns an integer field.
func Int(name string, v int64) Field { return Field{name, IntValue(v)} }

// Float returns a floating-point field.
func Float(name string, v float64) Field { return Field{name, FloatValue(v)} }

// Decimal returns an exact field: units divided by ten to the power of places. 19.99 is (1999, 2).
func Decimal(name string, units int64, places uint8) Field {
	return Field{name, DecimalValue(units, places)}
}

// Bool returns a boolean field.
func Bool(name string, v bool) Field { return Field{name, BoolValue(v)} }

// Time returns a field of the type time, as an integer of Unix milliseconds. The zero time means that the field is absent.
func Time(name string, v time.Time) Field {
	if v.IsZero() {
		return Field{Name: name}
	}
	return Int(name, v.UnixMilli())
}

// List returns a field of the type list, as the text of a JSON array.
func List(name string, elements ...string) Field {
	var e jx.Encoder
	e.Arr(func(e *jx.Encoder) {
		for _, element := range elements {
			e.Str(element)
		}
	})
	return String(name, e.String())
}

// Value is a field's value. The zero Value is absent. Making one never allocates, and == compares two.
type Value struct{ value api.Value }

// ValueKind says what a Value holds.
type ValueKind uint8

// The kinds of Value.
const (
	KindAbsent ValueKind = iota
	KindString
	KindInt
	KindFloat
	KindBool
	KindDecimal
)

// StringValue returns a string as a Value. The empty string is absent, and is refused as a Question's Member, so it
// doesn't equal the zero Value.
func StringValue(v string) Value {
	if v == "" {
		return Value{api.EmptyValue()}
	}
	return Value{api.StringValue(v)}
}

// IntValue returns an integer as a Value.
func IntValue(v int64) Value { return Value{api.IntValue(v)} }

// FloatValue returns a floating-point number as a Value.
func FloatValue(v float64) Value { return Value{api.FloatValue(v)} }

// DecimalValue returns an exact number as a Value: units divided by ten to the power of places.
func DecimalValue(units int64, places uint8) Value { return Value{api.DecimalValue(units, places)} }

// BoolValue returns a boolean as a Value.
func BoolValue(v bool) Value { return Value{api.BoolValue(v)} }

// Kind says what v holds.
func (v Value) Kind() ValueKind { return ValueKind(v.value.Kind()) }

// IsAbsent reports whether v holds nothing.
func (v Value) IsAbsent() bool { return v.value.IsAbsent() }

// Text returns the text of a KindString value.
func (v Value) Text() string { return v.value.Text() }

// Int returns the number in a KindInt value, or the units of a KindDecimal one.
func (v Value) Int() int64 { return v.value.Int() }

// Places returns how many of a KindDecimal value's digits come after its point.
func (v Value) Places() uint8 { return v.value.Places() }

// Float returns the number in a KindFloat value.
func (v Value) Float() float64 { return v.value.Float() }

// Bool returns the truth of a KindBool value.
func (v Value) Bool() bool { return v.value.Bool() }

// String formats a value of any kind. An absent one gives "".
func (v Value) String() string { return v.value.String() }
