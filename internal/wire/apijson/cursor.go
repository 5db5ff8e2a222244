package apijson

import (
	"math"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// Cursor walks a JSON text of any shape, and reads its values as those of a request are read. The strings that it
// returns are parts of the text. After an error, objects and arrays end and values are absent.
type Cursor struct{ d decoder }

// Reset starts on another text.
func (c *Cursor) Reset(text string) {
	c.d = decoder{text: strings.TrimPrefix(text, byteOrderMark), body: c.d.body[:0]}
}

// Peek returns the first byte of the next value, or 0 at the end.
func (c *Cursor) Peek() byte { return c.d.peek() }

// Members yields the names in the object that is next. The loop must read each one's value.
func (c *Cursor) Members(yield func(name string) bool) { c.d.members(yield) }

// Elements yields the indexes of the array that is next. The loop must read each element.
func (c *Cursor) Elements(yield func(index int) bool) { c.d.elements(yield) }

// BareNaN is the value of the NaN that Python writes without quotes, both for a missing value and for a failed computation.
func BareNaN() api.Value { return api.FloatValue(math.NaN()) }

// Value reads the next value. Beyond JSON, it reads a BareNaN.
func (c *Cursor) Value() api.Value {
	if c.d.peek() == 'N' && strings.HasPrefix(c.d.text[c.d.at:], "NaN") {
		c.d.at += len("NaN")
		return BareNaN()
	}
	return c.d.value()
}

// Raw reads the next value, and returns its text.
func (c *Cursor) Raw() string {
	c.d.peek()
	return c.d.raw()
}

// Finish returns the first error, which may be that the text goes on.
func (c *Cursor) Finish() *api.Error { return c.d.finish() }
