package codec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A cell holds one value of a sequence item, and can be skipped without a schema. It starts with a varint whose low
// two bits give its form, and whose other bits hold a number.
const (
	CellNumber = 0 // 0 for absent; else one more than a bool, or than a zigzagged int
	CellBytes  = 1 // that many bytes follow: a string, or the bits of a float or of a huge int
	CellWord   = 2 // the index of a string among the object's Words
	CellName   = 3 // the index of a string among a Block's names; not in commands

	CellFormBits = 2
	CellFormMask = 1<<CellFormBits - 1
)

// MaxNames is how many strings a one-byte cell can tell apart.
const MaxNames = 128 >> CellFormBits

// AppendBytesCell appends a cell that holds data.
func AppendBytesCell[T string | []byte](dst []byte, data T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))<<CellFormBits|CellBytes), data...)
}

// Cell reads a cell: its form and number, and for CellBytes the bytes.
func (r *Reader) Cell() (form, number uint64, data []byte) {
	head := r.Uvarint()
	form, number = head&CellFormMask, head>>CellFormBits
	if form == CellBytes {
		data = r.Take(number)
	}
	return form, number, data
}

func appendCell(dst []byte, v api.Value) []byte {
	var word uint64
	switch v.Kind() {
	case api.KindString:
		return AppendBytesCell(dst, v.Text())
	case api.KindFloat:
		word = math.Float64bits(v.Float())
	case api.KindInt, api.KindDecimal, api.KindBool:
		if n := Zigzag(v.Int()); n < 1<<61 {
			return binary.AppendUvarint(dst, (n+1)<<CellFormBits)
		}
		word = uint64(v.Int())
	default:
		return append(dst, 0)
	}
	return binary.LittleEndian.AppendUint64(append(dst, 8<<CellFormBits|CellBytes), word)
}

// appendItem appends what an event gives to a sequence, a table or a counter with groups. Like a `where`, a table's `delete` is tested
// on the event's whole values, and not on what is stored of them.
func (s *Slot) appendItem(dst []byte, whole, stored schema.Row) []byte {
	if s.Table != nil && s.Table.Deletes(whole) {
		return s.appendDeletion(dst)
	}
	return s.appendCells(dst, stored)
}

// appendCells appends an item's cells, up to its last present field.
func (s *Slot) appendCells(dst []byte, row schema.Row) []byte {
	fields := s.Fields
	for len(fields) > 0 && row[fields[len(fields)-1]].IsAbsent() {
		fields = fields[:len(fields)-1]
	}
	for _, field := range fields {
		value := row[field]
		if value.Kind() == api.KindString {
			if i := slices.Index(s.Words, value.Text()); i >= 0 {
				dst = append(dst, byte(i<<CellFormBits|CellWord))
				continue
			}
		}
		dst = appendCell(dst, value)
	}
	return dst
}

// numberValue decodes a CellNumber.
func numberValue(t schema.Type, number uint64) api.Value {
	switch {
	case number == 0:
		return api.Value{}
	case t == schema.Bool:
		return api.BoolValue(number > 1)
	default:
		return wholeValue(t, Unzigzag(number-1))
	}
}

// wholeValue returns an int, or a decimal of so many units.
func wholeValue(t schema.Type, n int64) api.Value {
	if t.IsDecimal() {
		return api.DecimalValue(n, t.Places())
	}
	return api.IntValue(n)
}

// bytesValue decodes the bytes of a CellBytes or of a name.
func bytesValue(t schema.Type, data string) api.Value {
	if t == schema.String || len(data) != 8 {
		return api.StringValue(data)
	}
	word := binary.LittleEndian.Uint64([]byte(data))
	if t == schema.Float {
		return api.FloatValue(math.Float64frombits(word))
	}
	return wholeValue(t, int64(word))
}
