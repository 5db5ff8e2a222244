package api

import (
	"math"
	"strconv"
	"strings"
)

// ParseDecimal reads a decimal number such as 12, -12.0 or 1.2e1 without passing through a float, which would lose
// digits past 2^53. It returns the number's whole part, and whether that is all of it. ok is false if text is no
// number, or if the whole part doesn't fit.
func ParseDecimal(text string) (whole int64, exact, ok bool) {
	if n, isNatural := parseNatural(text); isNatural {
		return n, true, true
	}
	return ParseUnits(text, 0)
}

// MaxPlaces is the most digits that a decimal can have after its point.
const MaxPlaces = 18

// ParseUnits is ParseDecimal for the number times ten to the power of places: 19.99 with two places is 1999.
func ParseUnits(text string, places int) (units int64, exact, ok bool) {
	negative := strings.HasPrefix(text, "-")
	if negative || strings.HasPrefix(text, "+") {
		text = text[1:]
	}
	exponent := 0
	if at := strings.IndexAny(text, "eE"); at >= 0 {
		e, err := strconv.ParseInt(text[at+1:], 10, 16)
		if err != nil {
			return 0, false, false
		}
		text, exponent = text[:at], int(e)
	}
	before, after, _ := strings.Cut(text, ".")
	if before == "" && after == "" {
		return 0, false, false
	}

	limit := uint64(math.MaxInt64)
	if negative {
		limit++
	}
	var magnitude uint64
	exact = true
	wholeDigits := len(before) + exponent + places
	for _, digits := range [2]string{before, after} {
		for i := range len(digits) {
			digit := uint64(digits[i] - '0')
			switch {
			case digit > 9:
				return 0, false, false
			case wholeDigits <= 0:
				exact = exact && digit == 0
			case magnitude > (limit-digit)/10:
				return 0, false, false
			default:
				magnitude = magnitude*10 + digit
				wholeDigits--
			}
		}
	}
	for ; wholeDigits > 0 && magnitude != 0; wholeDigits-- {
		if magnitude > limit/10 {
			return 0, false, false
		}
		magnitude *= 10
	}
	if negative {
		magnitude = -magnitude
	}
	return int64(magnitude), exact, true
}

// AppendUnits appends the shortest plain spelling of a decimal: 1990 units with two places are 19.9.
func AppendUnits(dst []byte, units int64, places int) []byte {
	for places > 0 && units%10 == 0 {
		units, places = units/10, places-1
	}
	magnitude := uint64(units)
	if units < 0 {
		dst, magnitude = append(dst, '-'), -magnitude
	}
	var space [20]byte
	digits := strconv.AppendUint(space[:0], magnitude, 10)
	whole := len(digits) - places
	switch {
	case places == 0:
		return append(dst, digits...)
	case whole > 0:
		return append(append(append(dst, digits[:whole]...), '.'), digits[whole:]...)
	}
	dst = append(dst, "0."...)
	for range -whole {
		dst = append(dst, '0')
	}
	return append(dst, digits...)
}

// parseNatural reads the commonest form quickly: only digits, and too few to overflow.
func parseNatural(text string) (n int64, ok bool) {
	for i := range len(text) {
		digit := text[i] - '0'
		if digit > 9 {
			return 0, false
		}
		n = 10*n + int64(digit)
	}
	return n, len(text) > 0 && len(text) <= 18
}
