package codec

import "github.com/latelydb/lately/internal/wire/api"

// A counter with a schema.Grouping takes its input as a sequence does: a cell for the group, and unless it is a count, one for the
// number. Its answer is a block with an item for each group: the group's cell, and one for its total.

// AppendCell appends the cell that holds a value.
func AppendCell(dst []byte, v api.Value) []byte { return appendCell(dst, v) }

// NumberCell reads the cell of an int, of a decimal's units or of a float's bits. It reports false for any other.
func (r *Reader) NumberCell() (bits int64, isPresent bool) {
	form, number, data := r.Cell()
	if form == CellNumber {
		return Unzigzag(number - 1), number != 0
	}
	cell := bytesCell(nil, data, false)
	return cell.Bits, cell.IsPresent
}
