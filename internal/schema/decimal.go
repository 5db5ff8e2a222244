package schema

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// A decimal is kept as a whole number of units, such as cents, so everything past Convert treats it as an int.

// DefaultPlaces is what the type `decimal` means with no number. It is enough for any currency, and for prices in
// millionths.
const DefaultPlaces = 6

const decimalPrefix = "decimal("

// Decimal returns the type of exact numbers with so many digits after the point, from 0 to api.MaxPlaces.
func Decimal(places int) Type { return Type(decimalPrefix + strconv.Itoa(places) + ")") }

// IsDecimal reports whether t is one of the decimal types.
func (t Type) IsDecimal() bool { return strings.HasPrefix(string(t), decimalPrefix) }

// IsNumber reports whether values of the type can be added and compared.
func (t Type) IsNumber() bool { return t == Int || t == Float || t.IsDecimal() }

// Places returns how many digits a decimal type has after the point. It is 0 for any other type.
func (t Type) Places() uint8 {
	if !t.IsDecimal() {
		return 0
	}
	places, _ := strconv.Atoi(strings.TrimSuffix(string(t[len(decimalPrefix):]), ")"))
	return uint8(places)
}

// parseType reads a type as a schema file spells it.
func parseType(text string) (Type, error) {
	switch t := Type(text); {
	case slices.Contains([]Type{String, Int, Float, Bool, Time, List}, t):
		return t, nil
	case t == "decimal":
		return Decimal(DefaultPlaces), nil
	case !t.IsDecimal():
		return "", fmt.Errorf("%s is not a type; the choices are string, int, decimal, float, bool, time, list", api.Quote(text))
	case t != Decimal(int(t.Places())) || t.Places() > api.MaxPlaces:
		return "", fmt.Errorf("%s is not a type; give only the digits after the point, from 0 to %d, as in decimal(2)", api.Quote(text), api.MaxPlaces)
	default:
		return t, nil
	}
}

// toDecimal takes a float to mean the shortest decimal that reads as it, so 19.99 is 19.99.
func (t Type) toDecimal(v api.Value) (api.Value, error) {
	places := t.Places()
	if v.Kind() == api.KindDecimal && v.Places() == places {
		return v, nil
	}
	text := v.String()
	units, exact, ok := api.ParseUnits(text, int(places))
	if ok && !exact {
		units, exact, ok = api.ParseUnits(shortenFloat(text), int(places))
	}
	switch {
	case ok && exact:
		return api.DecimalValue(units, places), nil
	case ok:
		return api.Value{}, fmt.Errorf("%s has more than the %d digits after the point that a %s keeps", describe(v), places, t)
	case !toFloat(api.NumberValue(text)).IsAbsent() || !toInt(v).IsAbsent():
		return api.Value{}, fmt.Errorf("%s is too large for a %s, which reaches %s", describe(v), t, api.DecimalValue(math.MaxInt64, places))
	default:
		return api.Value{}, fmt.Errorf("%s can't be taken as a %s: write it as 1234.56", describe(v), t)
	}
}

// shortenFloat undoes the printing of a float with a fixed number of digits, by which pandas' JSON has 1234567.8899999999 for 1234567.89.
// It leaves any other text as it is, and also a float that has too many digits to stand for one decimal.
func shortenFloat(text string) string {
	const safeDigits = 15
	_, fraction, _ := strings.Cut(text, ".")
	f, err := strconv.ParseFloat(text, 64)
	shortest := strconv.FormatFloat(f, 'f', -1, 64)
	if err != nil || strconv.FormatFloat(f, 'f', len(fraction), 64) != text || len(strings.TrimPrefix(shortest, "-")) > safeDigits+len(".") {
		return text
	}
	return shortest
}
