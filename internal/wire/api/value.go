package api

import (
	"math"
	"strconv"
	"strings"
)

// ValueKind says what a Value holds.
type ValueKind uint8

// The kinds of Value. The last two come only from text formats, and are gone once a schema has converted the value.
const (
	KindAbsent ValueKind = iota
	KindString
	KindInt
	KindFloat
	KindBool
	KindDecimal
	KindNumber    // a number literal, kept as text so that no digit is lost before its field's type is known
	KindComposite // a JSON object, array or malformed string: ignored in an undeclared field, invalid in a declared one
)

// Value is a field's value. The zero Value is absent. Making one never allocates, and == compares two.
type Value struct {
	text   string
	bits   uint64
	kind   ValueKind
	places uint8 // of a decimal
}

// StringValue returns s as a Value. The empty string is absent.
func StringValue(s string) Value {
	if s == "" {
		return Value{}
	}
	return Value{kind: KindString, text: s}
}

// EmptyValue is an empty string that a caller has given. It is absent, but differs from the zero Value, so that a
// question with an empty member can't pass for one about the whole set.
func EmptyValue() Value { return Value{bits: 1} }

// IntValue returns n as a Value.
func IntValue(n int64) Value { return Value{kind: KindInt, bits: uint64(n)} }

// FloatValue returns f as a Value.
func FloatValue(f float64) Value { return Value{kind: KindFloat, bits: math.Float64bits(f)} }

// DecimalValue returns an exact number: units divided by ten to the power of places. 19.99 is (1999, 2).
func DecimalValue(units int64, places uint8) Value {
	return Value{kind: KindDecimal, bits: uint64(units), places: places}
}

// BoolValue returns b as a Value.
func BoolValue(b bool) Value {
	if b {
		return Value{kind: KindBool, bits: 1}
	}
	return Value{kind: KindBool}
}

// NumberValue returns a JSON number literal as a Value.
func NumberValue(literal string) Value { return Value{kind: KindNumber, text: literal} }

// CompositeValue stands for a JSON object or array.
func CompositeValue() Value { return Value{kind: KindComposite, text: "an object or array"} }

// ArrayValue returns the text of a JSON array. A list field takes it as that text, and any other as a CompositeValue.
func ArrayValue(text string) Value { return Value{kind: KindComposite, text: text, bits: 1} }

// IsArray reports whether v is from ArrayValue.
func (v Value) IsArray() bool { return v.kind == KindComposite && v.bits == 1 }

// MalformedValue stands for a JSON string that is not Unicode text. Repairing it could make two keys one.
func MalformedValue() Value { return Value{kind: KindComposite, text: "text that is not valid UTF-8"} }

// OversizedValue stands for text that is far over MaxStringBytes, and that its reader has not copied.
func OversizedValue() Value {
	return Value{kind: KindComposite, text: "text far over the limit of 1,024 bytes"}
}

// Kind says what v holds.
func (v Value) Kind() ValueKind { return v.kind }

// IsAbsent reports whether v holds nothing.
func (v Value) IsAbsent() bool { return v.kind == KindAbsent }

// Text returns the text of a KindString or KindNumber value.
func (v Value) Text() string { return v.text }

// Int returns the number in a KindInt value, or the units of a KindDecimal one.
func (v Value) Int() int64 { return int64(v.bits) }

// Places returns how many of a KindDecimal value's digits come after its point.
func (v Value) Places() uint8 { return v.places }

// Float returns the number in a KindFloat value.
func (v Value) Float() float64 { return math.Float64frombits(v.bits) }

// Bool returns the truth of a KindBool value.
func (v Value) Bool() bool { return v.bits != 0 }

// Clone returns a value that shares no memory with v.
func (v Value) Clone() Value {
	v.text = strings.Clone(v.text)
	return v
}

// maxExactFloat is the last whole number that no other is rounded to in a 64-bit float.
const maxExactFloat = 1<<53 - 1

// MayBeRounded reports whether v has been a 64-bit float, and is too large for such a float to keep its last digits. A
// number literal has been one if it is written as programs write floats: with an exponent, or ending in ".0".
func (v Value) MayBeRounded() bool {
	switch {
	case v.kind == KindFloat:
		return math.Abs(v.Float()) > maxExactFloat && !math.IsInf(v.Float(), 0)
	case v.kind == KindNumber && (strings.HasSuffix(v.text, ".0") || strings.ContainsAny(v.text, "eE")):
		whole, _, fits := ParseDecimal(v.text)
		return !fits || whole > maxExactFloat || whole < -maxExactFloat
	}
	return false
}

// String formats a value of any kind. An absent one gives "".
func (v Value) String() string {
	switch v.kind {
	case KindInt:
		return strconv.FormatInt(v.Int(), 10)
	case KindFloat:
		return strconv.FormatFloat(v.Float(), 'f', -1, 64)
	case KindDecimal:
		return string(AppendUnits(nil, v.Int(), int(v.places)))
	case KindBool:
		return strconv.FormatBool(v.Bool())
	default:
		return v.text
	}
}

// Field is a named value of an event or a sequence item.
type Field struct {
	Name  string
	Value Value
}

// String returns a string field. The empty string means that the field is absent.
func String(name, v string) Field { return Field{name, StringValue(v)} }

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
