package apijson

import (
	"bytes"
	"math"
	"math/bits"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

// appendScalar appends a field's value. If numbers are typed, a whole decimal or float ends in ".0".
func appendScalar(dst []byte, v *api.Value, typedNumbers bool) []byte {
	start := len(dst)
	switch v.Kind() {
	case api.KindInt:
		return strconv.AppendInt(dst, v.Int(), 10)
	case api.KindBool:
		return strconv.AppendBool(dst, v.Bool())
	case api.KindNumber:
		return append(dst, v.Text()...)
	case api.KindFloat:
		dst = appendFloat(dst, v.Float())
	case api.KindDecimal:
		dst = api.AppendUnits(dst, v.Int(), int(v.Places()))
	default:
		return appendQuoted(dst, v.Text())
	}
	// The n is that of null, which stands for a float that isn't finite.
	if typedNumbers && bytes.IndexByte(dst[start:], '.') < 0 && !bytes.ContainsAny(dst[start:], "en") {
		dst = append(dst, ".0"...)
	}
	return dst
}

const shortPlaces, shortScale = 4, 1e4

// shortUnits returns the units of a decimal with shortPlaces that gives f, as most floats were sent as one. No two numbers of up to 15
// digits have one float, so no shorter text gives it.
func shortUnits(f float64) (units int64, ok bool) {
	rounded := math.RoundToEven(f * shortScale)
	return int64(rounded), rounded/shortScale == f && math.Abs(rounded) < 1e15 && (f != 0 || !math.Signbit(f))
}

// appendFloat appends the shortest text that reads back as f.
func appendFloat(dst []byte, f float64) []byte {
	if units, isShort := shortUnits(f); isShort {
		return api.AppendUnits(dst, units, shortPlaces)
	}
	w := jx.Writer{Buf: dst}
	w.Float64(f)
	return w.Buf
}

// appendQuoted appends a string as the library would, which escapes what HTML gives a meaning, and repairs bad UTF-8.
func appendQuoted(dst []byte, text string) []byte {
	for at := 0; at < len(text); {
		if at+8 <= len(text) {
			found := notVerbatim(loadUint64(text[at:]))
			if at += bits.TrailingZeros64(found) / 8; found == 0 {
				continue
			}
		}
		if verbatim[text[at]] {
			at++
			continue
		}
		r, size := utf8.DecodeRuneInString(text[at:])
		if at += size; size == 1 || r == '\u2028' || r == '\u2029' {
			w := jx.Writer{Buf: dst}
			w.StrEscape(text)
			return w.Buf
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}

// verbatim marks the ASCII bytes that need no escape.
var verbatim = func() (table [256]bool) {
	for c := byte(' '); c < utf8.RuneSelf; c++ {
		table[c] = bytes.IndexByte([]byte(`"\<>&`), c) < 0
	}
	return table
}()

// notVerbatim is specialBytes, with HTML's three characters too. < and > differ only in one bit.
func notVerbatim(w uint64) uint64 {
	const each = 0x0101010101010101
	return specialBytes(w) | (((w^each*'&')-each)|(((w|each*2)^each*'>')-each))&(each*0x80)
}
