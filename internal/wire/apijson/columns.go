package apijson

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/wire/api"
)

// A caller that asks for columns gets each long list after the reply's JSON and a NUL, so it decodes none that it doesn't read, and
// nobody writes a number as text. docs/http-api.md has the format.

// MaxRowItems is the longest list that always stays in its place. A log of decisions can then copy it.
const MaxRowItems = 64

// columns holds the lists that follow a reply.
type columns struct {
	room int // for all of them, in bytes
	data []byte
	last []api.Column // of the last list, for their memory
}

// UseColumns makes this reply's long lists follow it, as far as they fit in about so many bytes. Call AppendColumns after the rest.
func (e *Encoder) UseColumns(room int) { e.columns.room = room }

// AppendColumns ends a reply with the lists that follow it, if there are any.
func (e *Encoder) AppendColumns() {
	if c := &e.columns; len(c.data) > 0 {
		e.w.Buf, c.data = append(append(e.w.Buf, 0), c.data...), c.data[:0]
	}
}

// HeldBytes returns the size of the encoder's largest buffer.
func (e *Encoder) HeldBytes() int {
	held := 0
	for _, c := range e.columns.last[:cap(e.columns.last)] {
		held += cap(c.Data)
	}
	return max(held, cap(e.w.Buf))
}

// asColumns reports false, and writes nothing, if the items are to stay in their place.
func (e *Encoder) asColumns(items api.Items) (ok bool) {
	c := &e.columns
	if items.Len() <= MaxRowItems || c.room == 0 {
		return false
	}
	if c.last, ok = items.Columns(c.last, c.room-len(c.data)); !ok {
		return false
	}
	e.number(`{"count":`, uint64(items.Len()))
	prefix := `,"columns":[{"name":`
	for i := range c.last {
		if column := &c.last[i]; bytes.IndexByte(column.Absent, 0) >= 0 {
			e.text(prefix, column.Name)
			e.column(column)
			prefix = `,{"name":`
		}
	}
	e.raw("]}")
	return true
}

var columnTypes = [...]string{api.KindString: "string", api.KindInt: "int", api.KindFloat: "number", api.KindBool: "bool", api.KindDecimal: "decimal"}

// column adds a column's data, and ends its description.
func (e *Encoder) column(column *api.Column) {
	c, start := &e.columns, len(e.columns.data)
	if column.Kind == api.KindFloat {
		convertToDecimals(column)
	}
	if column.Kind == api.KindFloat { // only Go is sure to find the same shortest text as in a short list
		for rest := column.Data; len(rest) > 0; rest = rest[8:] {
			c.data = append(appendScalar(c.data, new(api.FloatValue(floatAt(rest))), true), 0)
		}
	} else {
		c.data = append(c.data, column.Data...)
	}
	e.text(`,"type":`, columnTypes[column.Kind])
	if column.Kind == api.KindDecimal {
		e.number(`,"places":`, uint64(column.Places))
	}
	e.number(`,"at":`, uint64(start))
	e.number(`,"bytes":`, uint64(len(c.data)-start))
	if bytes.IndexByte(column.Absent, 1) >= 0 {
		e.number(`,"absent_at":`, uint64(len(c.data)))
		c.data = append(c.data, column.Absent...)
	}
	e.raw("}")
}

func floatAt(data []byte) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(data)) }

// convertToDecimals leaves the column as it is unless each of its floats has few places.
func convertToDecimals(column *api.Column) {
	for rest := column.Data; len(rest) > 0; rest = rest[8:] {
		if _, isShort := shortUnits(floatAt(rest)); !isShort {
			return
		}
	}
	for rest := column.Data; len(rest) > 0; rest = rest[8:] {
		units, _ := shortUnits(floatAt(rest))
		binary.LittleEndian.PutUint64(rest, uint64(units))
	}
	column.Kind, column.Places = api.KindDecimal, shortPlaces
}
