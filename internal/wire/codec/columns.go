package codec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// DecodeColumns implements api.ColumnDecoder. It reports false for malformed bytes too.
func (s *Slot) DecodeColumns(into []api.Column, data []byte, n, room int) (columns []api.Column, ok bool) {
	const mostBytesOfACell = 8 + 1 // but for a string's text
	if room -= n * (1 + len(s.Columns)) * mostBytesOfACell; room < 0 {
		return into, false
	}
	columns = slices.Grow(into[:0], 1+len(s.Columns))[:1+len(s.Columns)]
	resetColumn(&columns[0], schema.Field{Name: "time", Type: schema.Int}, n)
	for i, field := range s.Columns {
		resetColumn(&columns[1+i], field, n)
	}
	row, places := 0, make([]itemPlace, 0, 64)
	var names nameOffsets
	for r := NewReader(data); r.More(); {
		block := r.Block()
		if places, ok = block.index(&names, places[:0]); r.Failed() || !ok || row+len(places) > n {
			return columns, false
		}
		at := block.Newest
		for _, place := range slices.Backward(places) {
			binary.LittleEndian.PutUint64(columns[0].Data[8*row:], uint64(at))
			textBytes, ok := s.decodeRow(columns[1:], row, &block, &names, block.Items[place.start:place.end])
			if row, at, room = row+1, at-place.gap, room-textBytes; !ok || room < 0 {
				return columns, false
			}
		}
	}
	holdsNUL := func(c api.Column) bool { return c.Kind == api.KindString && bytes.Count(c.Data, []byte{0}) != n }
	return columns, row == n && !slices.ContainsFunc(columns, holdsNUL)
}

func resetColumn(c *api.Column, field schema.Field, rows int) {
	kind, width := api.KindInt, 8
	switch {
	case field.Type == schema.String:
		kind, width = api.KindString, 0
	case field.Type == schema.Bool:
		kind, width = api.KindBool, 1
	case field.Type == schema.Float:
		kind = api.KindFloat
	case field.Type.IsDecimal():
		kind = api.KindDecimal
	}
	*c = api.Column{
		Name: field.Name, Kind: kind, Places: field.Type.Places(),
		Data: append(c.Data[:0], make([]byte, rows*width)...), Absent: append(c.Absent[:0], make([]byte, rows)...),
	}
}

// decodeRow puts an item's cells into the columns, and returns the size of its strings.
func (s *Slot) decodeRow(columns []api.Column, row int, block *Block, names *nameOffsets, cells []byte) (textBytes int, ok bool) {
	at := 0
	for i := range columns {
		var head uint64 // an item ends with its last present field
		if at < len(cells) {
			head, at = uvarintAt(cells, at)
		}
		c, number := &columns[i], head>>CellFormBits
		var text []byte
		switch form := head & CellFormMask; {
		case form == CellNumber && number != 0 && c.Kind == api.KindBool:
			c.Data[row] = byte(min(number-1, 1))
			continue
		case form == CellNumber && number != 0 && (c.Kind == api.KindInt || c.Kind == api.KindDecimal):
			binary.LittleEndian.PutUint64(c.Data[8*row:], uint64(Unzigzag(number-1)))
			continue
		case form == CellBytes && at <= len(cells) && number <= uint64(len(cells)-at):
			text, at = cells[at:at+int(number)], at+int(number)
		case form == CellName && number < uint64(len(block.Sizes)):
			text = block.Names[names[number]:names[number+1]]
		case form == CellWord && number < uint64(len(s.Words)) && c.Kind == api.KindString && s.Words[number] != "":
			c.Data, textBytes = append(append(c.Data, s.Words[number]...), 0), textBytes+len(s.Words[number])
			continue
		case head != 0:
			return 0, false
		}
		switch {
		case c.Kind == api.KindString:
			c.Data, textBytes = append(append(c.Data, text...), 0), textBytes+len(text)
		case len(text) == 8 && c.Kind != api.KindBool:
			*(*[8]byte)(c.Data[8*row:]) = [8]byte(text)
		case len(text) > 0:
			return 0, false
		}
		if len(text) == 0 {
			c.Absent[row] = 1
		}
	}
	return textBytes, at <= len(cells)
}
