package schema

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// Convert returns v as a value of type t, if that loses nothing. An absent value stays absent. Equal values come out
// identical (-0.0 becomes 0.0), so they can be hashed. Keys and members in questions go through it too.
func (t Type) Convert(v api.Value) (api.Value, error) {
	if v.IsArray() && t != List {
		v = api.CompositeValue()
	}
	if IsTooLong(v) && t != List {
		return api.Value{}, tooLong(len(v.Text()))
	}
	if v.IsAbsent() {
		return api.Value{}, nil
	}
	if v.Kind() == api.KindString && t == String {
		return v, nil
	}
	if t.IsDecimal() {
		return t.toDecimal(v)
	}
	if t == List {
		return toList(v)
	}
	if t == Time && v.Kind() != api.KindComposite {
		return toTime(v)
	}
	if (t == String || t == Int) && v.MayBeRounded() {
		return api.Value{}, fmt.Errorf("%s is a float that is too large to have kept its last digits: send it as text or as an integer", describe(v))
	}
	if v.Kind() == api.KindDecimal {
		v = api.NumberValue(v.String())
	}
	var converted api.Value
	switch t {
	case String:
		converted = toString(v)
	case Int:
		converted = toInt(v)
	case Float:
		converted = toFloat(v)
	case Bool:
		converted = toBool(v)
	}
	if converted.IsAbsent() {
		return converted, fmt.Errorf("%s can't be taken as %s without loss", describe(v), t.described())
	}
	return converted, nil
}

// Example returns a value that converts to the type, also as text. The type is not List.
func (t Type) Example() api.Value {
	if t == Time {
		return api.IntValue(api.MinTimeMillis)
	}
	return api.IntValue(0)
}

// toTime reads a value as an event's own time is read.
func toTime(v api.Value) (api.Value, error) {
	if v.Kind() == api.KindInt && api.MinTimeMillis <= v.Int() && v.Int() < api.MaxTimeMillis {
		return v, nil
	}
	at, err := api.ParseTime(v.String())
	if err != nil {
		return api.Value{}, err
	}
	return api.IntValue(at.UnixMilli()), nil
}

func tooLong(n int) error {
	return fmt.Errorf("is %d bytes long, and the limit is %d", n, api.MaxStringBytes)
}

func describe(v api.Value) string {
	if v.Kind() == api.KindComposite {
		return v.String()
	}
	return api.Quote(v.String())
}

func (t Type) described() string {
	if t == Int {
		return "a 64-bit int"
	}
	return "a " + string(t)
}

// The conversions below return an absent value when they fail.

func toString(v api.Value) api.Value {
	switch v.Kind() {
	case api.KindComposite:
		return api.Value{}
	case api.KindFloat:
		v = finite(v.Float())
		if v.IsAbsent() {
			return v
		}
	case api.KindNumber:
		// 123.0 and 1.23e2 are the number 123, and so the key "123".
		if strings.ContainsAny(v.Text(), ".eE") {
			if whole := toInt(v); !whole.IsAbsent() {
				v = whole
			}
		}
	default:
	}
	return api.StringValue(v.String())
}

func toInt(v api.Value) api.Value {
	switch v.Kind() {
	case api.KindInt:
		return v
	case api.KindFloat:
		if f := v.Float(); f == math.Trunc(f) && f >= -(1<<63) && f < 1<<63 {
			return api.IntValue(int64(f))
		}
	case api.KindString, api.KindNumber:
		if n, exact, ok := api.ParseDecimal(v.Text()); ok && exact {
			return api.IntValue(n)
		}
	default:
	}
	return api.Value{}
}

func toFloat(v api.Value) api.Value {
	switch v.Kind() {
	case api.KindFloat:
		return finite(v.Float())
	case api.KindInt:
		if f := api.FloatValue(float64(v.Int())); toInt(f) == v {
			return f
		}
	case api.KindString, api.KindNumber:
		// A decimal fraction means its nearest float, but an integer must keep every digit.
		text := v.Text()
		if n, _, ok := api.ParseDecimal(text); ok && !strings.ContainsAny(text, ".eE") {
			return toFloat(api.IntValue(n))
		}
		if f, err := strconv.ParseFloat(text, 64); err == nil && !strings.ContainsAny(text, "xX_") {
			return finite(f)
		}
	default:
	}
	return api.Value{}
}

func finite(f float64) api.Value {
	switch {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return api.Value{}
	case f == 0:
		return api.FloatValue(0)
	}
	return api.FloatValue(f)
}

func toBool(v api.Value) api.Value {
	switch {
	case v.Kind() == api.KindBool:
		return v
	case strings.EqualFold(v.Text(), "true") || toInt(v) == api.IntValue(1):
		return api.BoolValue(true)
	case strings.EqualFold(v.Text(), "false") || toInt(v) == api.IntValue(0):
		return api.BoolValue(false)
	}
	return api.Value{}
}
