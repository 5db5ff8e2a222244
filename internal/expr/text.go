package expr

import (
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/latelydb/lately/internal/wire/api"
)

// The functions that give strings use no Unicode table, since those change between releases of Go, and a derived field must not.

const spaces = " \t\r\n"

// longText is an input of over api.MaxStringBytes. All the values that are cut from it share one lowercase copy, so a run's
// memory doesn't grow with the number of calls of lower.
type longText struct {
	text  string
	lower string // empty until it is needed
}

func (c *compiler) lower(name string, args []Operand) Operand {
	c.need(name, String, args...)
	isStored := args[0].isStored
	return c.emit(args[0].Type, operation{extraCost: libraryCost, apply: func(out, a, _ *Value) {
		if isStored && IsAbbreviation(a.text) {
			out.state = unknown
			return
		}
		if *out = *a; a.source == nil || len(a.text) <= api.MaxStringBytes {
			if out.SetText(lowerASCII(a.text)); a.text == "" {
				out.state = null
			}
			return
		}
		if a.source.lower == "" {
			a.source.lower = lowerASCII(a.source.text)
		}
		out.text = a.source.lower[a.offset:][:len(a.text)]
	}}, args[0], args[0])
}

// lowerASCII leaves every byte at its offset, even in a string that isn't valid UTF-8.
func lowerASCII(text string) string {
	var lower []byte
	for i := range len(text) {
		if letter := text[i]; 'A' <= letter && letter <= 'Z' {
			if lower == nil {
				lower = []byte(text)
			}
			lower[i] = letter + ('a' - 'A')
		}
	}
	if lower == nil {
		return text
	}
	return unsafe.String(&lower[0], len(lower))
}

// substring emits a function that gives a part of a string. An empty result is null, as an empty field is.
func (c *compiler) substring(name string, text Operand, bounds func(string) (start, end int)) Operand {
	c.need(name, String, text)
	return c.emit(text.Type, operation{extraCost: libraryCost, apply: func(out, a, _ *Value) {
		start, end := bounds(a.text)
		if out.text, out.source, out.offset = a.text[start:end], a.source, a.offset+uint32(start); start == end {
			out.state = null
		}
		if text.isStored && end > surelyKept && start < len(a.text)-surelyKept && IsAbbreviation(a.text) {
			out.state = unknown
		}
	}}, text, text)
}

func (c *compiler) trim(name string, args []Operand) Operand {
	return c.substring(name, args[0], func(text string) (start, end int) {
		end = len(strings.TrimRight(text, spaces))
		return end - len(strings.TrimLeft(text[:end], spaces)), end
	})
}

// leftOrRight gives a string's first or last characters.
func (c *compiler) leftOrRight(name string, args []Operand) Operand {
	count, isLiteral := args[1].literalInt(1, api.MaxStringBytes)
	if !isLiteral {
		return c.failf("the count of %s must be a literal from 1 to %d", name, api.MaxStringBytes)
	}
	if name == "left" {
		return c.substring(name, args[0], func(text string) (int, int) {
			end := 0
			for n := 0; n < count && end < len(text); n++ {
				_, size := utf8.DecodeRuneInString(text[end:])
				end += size
			}
			return 0, end
		})
	}
	return c.substring(name, args[0], func(text string) (int, int) {
		start := len(text)
		for n := 0; n < count && start > 0; n++ {
			_, size := utf8.DecodeLastRuneInString(text[:start])
			start -= size
		}
		return start, len(text)
	})
}

// substringIndex gives a string's first parts, or its last ones if the count is negative, as in MySQL and Spark.
func (c *compiler) substringIndex(name string, args []Operand) Operand {
	separator := args[1].literalText()
	count, isLiteral := args[2].literalInt(-api.MaxStringBytes, api.MaxStringBytes)
	if separator == "" || !isLiteral || count == 0 {
		return c.failf("%s needs a literal separator and a literal count other than 0, as in %[1]s(email, '@', -1)", name)
	}
	return c.substring(name, args[0], func(text string) (int, int) {
		if count > 0 {
			return 0, len(firstParts(text, separator, count))
		}
		return len(text) - len(lastParts(text, separator, -count)), len(text)
	})
}

func firstParts(text, separator string, count int) string {
	rest := text
	for range count {
		var found bool
		if _, rest, found = strings.Cut(rest, separator); !found {
			return text
		}
	}
	return text[:len(text)-len(rest)-len(separator)]
}

func lastParts(text, separator string, count int) string {
	start := len(text)
	for range count {
		if start = strings.LastIndex(text[:start], separator); start < 0 {
			return text
		}
	}
	return text[start+len(separator):]
}
