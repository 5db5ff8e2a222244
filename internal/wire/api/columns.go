package api

// Column holds one field of all the items of a list, newest first.
type Column struct {
	Name   string
	Kind   ValueKind
	Places uint8 // of a decimal
	// Data has a byte for each bool, each string with a NUL after it, or else 8 bytes, little-endian, for each int, decimal's units or
	// float's bits. An item that lacks the field has a zero or an empty string there, and 1 in Absent.
	Data, Absent []byte
}

// ColumnDecoder is an ItemDecoder that can also decode by column, which is several times faster.
type ColumnDecoder interface {
	// DecodeColumns is Items.Columns for the n items in data.
	DecodeColumns(into []Column, data []byte, n, room int) (_ []Column, ok bool)
}

// Columns returns a column named "time", of Unix milliseconds, and one for each field. It reuses the memory of into, up to its capacity.
// It reports false if the items have no such form, or if that would take more than room bytes.
func (s Items) Columns(into []Column, room int) (_ []Column, ok bool) {
	if decoder, can := s.decoder.(ColumnDecoder); can {
		return decoder.DecodeColumns(into, s.data, s.n, room)
	}
	return into, false
}
