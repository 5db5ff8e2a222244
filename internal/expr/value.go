package expr

import (
	"cmp"
	"math"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// Kind is a Type without a decimal's places.
type Kind uint8

// The kinds of value.
const (
	nullLiteral Kind = iota // takes the type of whatever it is combined with
	Bool
	Int
	Decimal
	Float
	String
	Time     // in Unix milliseconds
	Duration // in milliseconds
)

// Type is the type of an expression, which is known when it is compiled. A value of any type may be null.
type Type struct {
	Kind   Kind
	Places uint8 // of a Decimal
}

// IsNumber reports whether values of the type can be added and multiplied.
func (t Type) IsNumber() bool { return t.isExact() || t.Kind == Float }

func (t Type) isExact() bool { return t.Kind == Int || t.Kind == Decimal }

// String returns the type's name with its article, for messages.
func (t Type) String() string {
	return [...]string{"null", "a bool", "an int", "a decimal", "a float", "a string", "a time", "a duration"}[t.Kind]
}

// Value is the content of a register. It doesn't record its type. The zero Value is 0, or false.
type Value struct {
	number int128 // a whole number of units or milliseconds, 1 for true, or in its low half a float's bits
	text   string
	source *longText // the long input that text was cut from, or nil
	offset uint32    // of text in source
	state  state
}

// state says whether a Value holds anything. Most operations pass on the highest of their arguments' states.
type state uint8

const (
	present state = iota
	null
	unknown
	notChosen // only between the two steps of a conditional
)

var (
	// Null is the absence of a value, as in SQL.
	Null = Value{state: null}
	// Unknown stands for a value that exists but can't be represented, such as a product that overflows. It spreads as Null
	// does, but neither coalesce nor a conditional replaces it, so the caller can flag each result that depends on it.
	Unknown = Value{state: unknown}
)

// IsPresent reports whether v is neither Null nor Unknown.
func (v *Value) IsPresent() bool { return v.state == present }

// IsUnknown reports whether v is Unknown.
func (v *Value) IsUnknown() bool { return v.state == unknown }

// IsTrue reports whether a Bool is present and true.
func (v *Value) IsTrue() bool { return v.state == present && v.number.low != 0 }

// Int returns an Int, the units of a Decimal, the milliseconds of a Time, 1 or 0 for a Bool, or the bits of a Float.
func (v *Value) Int() int64 { return int64(v.number.low) }

// Float returns a Float, which is finite and never -0.
func (v *Value) Float() float64 { return math.Float64frombits(v.number.low) }

// Text returns a String.
func (v *Value) Text() string { return v.text }

// SetInt is the inverse of Int.
func (v *Value) SetInt(n int64) { v.number, v.state = widen(n), present }

// SetText sets a String, which may be too long to store.
func (v *Value) SetText(text string) {
	if v.text, v.source, v.state = text, nil, present; len(text) > api.MaxStringBytes {
		v.source, v.offset = &longText{text: text}, 0
	}
}

// SetFloat sets a Float. NaN gives Null, and an infinity gives Unknown.
func (v *Value) SetFloat(f float64) {
	switch {
	case f == 0:
		v.SetInt(0)
	case math.IsNaN(f):
		v.state = null
	case math.IsInf(f, 0):
		v.state = unknown
	default:
		v.SetInt(int64(math.Float64bits(f)))
	}
}

// SetBool sets a Bool.
func (v *Value) SetBool(b bool) {
	v.SetInt(0)
	if b {
		v.number.low = 1
	}
}

// SetField sets v to the value of a field that a schema has converted. A string that is too long to store gives Unknown.
func (v *Value) SetField(field api.Value) {
	switch {
	case field.IsAbsent():
		v.state = null
	case len(field.Text()) > api.MaxStringBytes:
		v.state = unknown
	case field.Kind() == api.KindString:
		v.SetText(field.Text())
	default:
		v.SetInt(field.Int())
	}
}

// Field is the inverse of SetField, for a value of type t. Null and Unknown give an absent value.
func (v *Value) Field(t Type) api.Value {
	switch {
	case !v.IsPresent():
		return api.Value{}
	case t.Kind == String:
		return api.StringValue(v.text)
	case t.Kind == Bool:
		return api.BoolValue(v.IsTrue())
	case t.Kind == Float:
		return api.FloatValue(v.Float())
	case t.Kind == Decimal:
		return api.DecimalValue(v.Int(), t.Places)
	}
	return api.IntValue(v.Int())
}

// setExact stores the result of exact arithmetic.
func (v *Value) setExact(n int128, fits bool) {
	v.number = n
	if !fits {
		v.state = unknown
	}
}

// SetWide sets an Int or the units of a Decimal from the halves of a 128-bit number, which is above -2^127.
func (v *Value) SetWide(high int64, low uint64) {
	v.number, v.state = int128{uint64(high), low}, present
}

// Compare orders two values of the type, which must be present.
func (t Type) Compare(a, b *Value) int {
	switch t.Kind {
	case Float:
		return cmp.Compare(a.Float(), b.Float())
	case String:
		return strings.Compare(a.text, b.text)
	default:
		return a.number.compare(b.number)
	}
}
