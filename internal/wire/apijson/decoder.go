// Package apijson reads and writes the JSON of the HTTP interface.
//
// A body is copied into one string, and every name and value is a slice of that, so decoding allocates a few times
// for a request and not once for each field. Numbers stay text until the schema says what they are.
package apijson

import (
	"errors"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

const byteOrderMark = "\ufeff"

// decoder keeps its first error. After one, objects and arrays end and values read as absent.
//
// It reads punctuation, ASCII strings without escapes, and natural numbers itself, since requests hold little else.
// Every other value is the JSON library's to read.
type decoder struct {
	text   string
	at     int
	body   []byte // the same text; may be empty until the library needs it
	fields []api.Field
	err    *api.Error

	badQuestions []badQuestion // in order, with the first fault of each
}

func (d *decoder) reset(body []byte) {
	d.text = strings.TrimPrefix(string(body), byteOrderMark)
	d.body = body[len(body)-len(d.text):]
}

// finish refuses anything after the value that was read, and returns the first error.
func (d *decoder) finish() *api.Error {
	d.peek()
	if d.at < len(d.text) {
		d.failf("the text goes on after the end of the JSON value")
	}
	return d.err
}

func (d *decoder) fail(err *api.Error) {
	if d.err == nil {
		d.err, d.at = err, len(d.text)
	}
}

func (d *decoder) failf(format string, args ...any) {
	if d.err == nil {
		d.fail(api.Errorf(api.CodeInvalid, format, args...))
	}
}

func (d *decoder) expected(what string) {
	if d.at == len(d.text) {
		d.failf("not valid JSON: it ends where %s should follow", what)
	}
	d.failf("not valid JSON: %s should follow byte %d", what, d.at)
}

// peek skips white space, and returns the next byte, or 0 at the end.
func (d *decoder) peek() byte {
	for ; d.at < len(d.text); d.at++ {
		if c := d.text[d.at]; c > ' ' || (c != ' ' && c != '\n' && c != '\r' && c != '\t') {
			return c
		}
	}
	return 0
}

// take reads c if that is next.
func (d *decoder) take(c byte) bool {
	if d.peek() != c {
		return false
	}
	d.at++
	return true
}

// members yields the names of the members of the object that is next. The loop must read each one's value.
func (d *decoder) members(yield func(string) bool) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		if name := d.name(); d.err != nil || !yield(name) {
			return
		}
	}
}

// elements yields the indexes of the elements of the array that is next. The loop must read each one.
func (d *decoder) elements(yield func(int) bool) {
	more := d.open('[', ']')
	for i := 0; more && yield(i); i++ {
		more = d.more(']')
	}
}

// open reports whether an object or array has a first entry.
func (d *decoder) open(first, last byte) bool { return d.take(first) && !d.take(last) }

// more reports whether an object or array has another entry.
func (d *decoder) more(last byte) bool {
	if d.take(',') {
		return true
	}
	if !d.take(last) {
		d.expected("a comma or " + string(last))
	}
	return false
}

func (d *decoder) name() string {
	if d.peek() != '"' {
		d.expected("a name in double quotes")
		return ""
	}
	name, plain := d.plainString()
	if !plain {
		name, _ = jx.DecodeStr(d.raw()).Str() // raw has checked it
	}
	if !d.take(':') {
		d.expected("a colon")
	}
	return name
}

// plainString reads the string that is next, if it is ASCII without escapes.
func (d *decoder) plainString() (text string, ok bool) {
	rest := d.text[d.at+1:]
	end := 0
	for ; end+8 <= len(rest); end += 8 {
		if found := specialBytes(loadUint64(rest[end:])); found != 0 {
			end += bits.TrailingZeros64(found) / 8
			break
		}
	}
	for ; end < len(rest); end++ {
		if c := rest[end]; c == '"' {
			d.at += end + 2
			return rest[:end], true
		} else if c < ' ' || c == '\\' || c >= utf8.RuneSelf {
			break
		}
	}
	return "", false
}

// loadUint64 reads the first eight bytes, little-endian.
func loadUint64(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

// specialBytes sets the top bit of the first of eight bytes that is a quote, a backslash, a control character or not
// ASCII. It may set those of later bytes too.
func specialBytes(w uint64) uint64 {
	const each = 0x0101010101010101
	return (w | (w - each*' ') | ((w ^ each*'"') - each) | ((w ^ each*'\\') - each)) & (each * 0x80)
}

// value reads any value. null and "" are absent.
func (d *decoder) value() api.Value {
	first := d.peek()
	if first == '"' {
		if text, plain := d.plainString(); plain {
			return api.StringValue(text)
		}
	} else if first >= '1' && first <= '9' {
		end := d.at + 1
		for end < len(d.text) && d.text[end]-'0' <= 9 {
			end++
		}
		if text := d.text[d.at:end]; end < len(d.text) && (d.text[end] == ',' || d.text[end] == '}') {
			d.at = end
			return api.NumberValue(text)
		}
	}
	switch raw := d.raw(); {
	case raw == "" || first == 'n':
		return api.Value{}
	case first == '"':
		return unquote(raw)
	case first == 't' || first == 'f':
		return api.BoolValue(first == 't')
	case first == '{' || first == '[':
		return api.CompositeValue()
	default:
		return api.NumberValue(raw)
	}
}

// raw has the library check the next value, and returns its text.
func (d *decoder) raw() string {
	if d.at == len(d.text) {
		d.expected("a value")
		return ""
	}
	if len(d.body) == 0 {
		d.body = append(d.body, d.text...)
	}
	var in jx.Decoder
	in.ResetBytes(d.body[d.at:])
	raw, err := in.Raw()
	if err != nil {
		for errors.Unwrap(err) != nil { // the library adds a word for each level of nesting
			err = errors.Unwrap(err)
		}
		d.failf("not valid JSON: the value after byte %d: %v", d.at, err)
		return ""
	}
	d.at += len(raw)
	return d.text[d.at-len(raw) : d.at]
}

func unquote(raw string) api.Value {
	text := raw[1 : len(raw)-1]
	if !utf8.ValidString(text) {
		return api.MalformedValue()
	}
	if strings.IndexByte(text, '\\') < 0 {
		return api.StringValue(text)
	}
	unquoted, err := jx.DecodeStr(raw).Str()
	// The library turns half of a surrogate pair into U+FFFD.
	written := strings.Count(text, "\ufffd") + strings.Count(strings.ToLower(text), `\ufffd`)
	if err != nil || strings.Count(unquoted, "\ufffd") > written {
		return api.MalformedValue()
	}
	return api.StringValue(unquoted)
}
