package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Type says what a field's number stands for.
type Type uint8

// The types of field.
const (
	Key   Type = iota // a string: Prefix, then 16 hexadecimal digits
	Enum              // a string: Names[value]
	Int               // the value itself
	Float             // a quarter of the value, which is exact in binary
	Bool              // value != 0
)

// Field is one declared field of a workload's events.
type Field struct {
	Name   string
	Type   Type
	Prefix string
	Names  []string
}

// AppendText appends value as JSON would write it, without quotes.
func (f *Field) AppendText(dst []byte, value uint64) []byte {
	switch f.Type {
	case Key:
		var raw [8]byte
		binary.BigEndian.PutUint64(raw[:], value)
		return hex.AppendEncode(append(dst, f.Prefix...), raw[:])
	case Enum:
		return append(dst, f.Names[value]...)
	case Int:
		return strconv.AppendInt(dst, int64(value), 10)
	case Float:
		return strconv.AppendFloat(dst, FloatOf(value), 'f', -1, 64)
	default:
		return strconv.AppendBool(dst, value != 0)
	}
}

// parse is the inverse of AppendText.
func (f *Field) parse(text string) (value uint64, ok bool) {
	switch f.Type {
	case Key:
		digits, found := strings.CutPrefix(text, f.Prefix)
		value, err := strconv.ParseUint(digits, 16, 64)
		return value, found && len(digits) == 16 && err == nil
	case Enum:
		i := slices.Index(f.Names, text)
		return uint64(i), i >= 0
	case Int:
		n, err := strconv.ParseInt(text, 10, 64)
		return uint64(n), err == nil
	case Float:
		x, err := strconv.ParseFloat(text, 64)
		return uint64(x * 4), err == nil && FloatOf(uint64(x*4)) == x
	default:
		if text == "true" {
			return 1, true
		}
		return 0, text == "false"
	}
}

// FloatOf returns what the value of a Float field stands for.
func FloatOf(value uint64) float64 { return float64(value) / 4 }

// SetText gives e the named field from its text. A field or value that the
// workload can't have written gives e a Digest that no generated event has.
func (w *Workload) SetText(e *Event, name, text string) {
	for i := range w.Fields {
		if f := &w.Fields[i]; f.Name == name {
			if value, ok := f.parse(text); ok {
				e.Set(i, value)
				return
			}
		}
	}
	e.Set(MaxFields-1, math.MaxUint64)
}

// AppendID appends the event's ID as a version 4 UUID.
func (e *Event) AppendID(dst []byte) []byte {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], e.ID[0])
	binary.BigEndian.PutUint64(raw[8:], e.ID[1])
	raw[6] = raw[6]&0x0f | 0x40
	raw[8] = raw[8]&0x3f | 0x80
	dst = append(hex.AppendEncode(dst, raw[:4]), '-')
	dst = append(hex.AppendEncode(dst, raw[4:6]), '-')
	dst = append(hex.AppendEncode(dst, raw[6:8]), '-')
	dst = append(hex.AppendEncode(dst, raw[8:10]), '-')
	return hex.AppendEncode(dst, raw[10:])
}
