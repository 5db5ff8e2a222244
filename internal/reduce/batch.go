package reduce

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/expr"
)

// Cell is one value of a Batch.
type Cell struct {
	Bits      int64 // as expr.Value.Int gives them, or for a string its index in Batch.Texts
	IsPresent bool
}

// Batch holds consecutive rows, newest first. It has no pointer for each value, and a string that many rows share is
// in it once, so that an accumulator can take all of its rows in one short loop.
type Batch struct {
	Texts []string

	cells []Cell
	width int // of a row: its time, its columns, and the result of `of`
}

// Grow appends rows, and returns their cells. Row i has its time at i*width, and its columns after that. The caller sets all of those.
func (b *Batch) Grow(rows int) (cells []Cell, width int) {
	start := len(b.cells)
	b.cells = slices.Grow(b.cells, rows*b.width)[:start+rows*b.width]
	return b.cells[start:], b.width
}

// SortNewestFirst orders rows that were added in another order. Those of one time keep theirs.
func (b *Batch) SortNewestFirst() {
	for i := b.width; i < len(b.cells); i += b.width { // an insertion sort, since most batches are in order, and none is long
		for at := i; at > 0 && b.cells[at].Bits > b.cells[at-b.width].Bits; at -= b.width {
			for cell := at; cell < at+b.width; cell++ {
				b.cells[cell], b.cells[cell-b.width] = b.cells[cell-b.width], b.cells[cell]
			}
		}
	}
}

// TextCell adds a string to Texts.
func (b *Batch) TextCell(text string) Cell {
	b.Texts = append(b.Texts, text)
	return Cell{int64(len(b.Texts) - 1), true}
}

// CellOf returns the cell for a value of a type.
func (b *Batch) CellOf(v *expr.Value, t expr.Type) Cell {
	if t.Kind == expr.String && v.IsPresent() {
		return b.TextCell(v.Text())
	}
	return Cell{v.Int(), v.IsPresent()}
}

// Load is the inverse of CellOf.
func (b *Batch) Load(v *expr.Value, cell Cell, t expr.Type) {
	switch {
	case !cell.IsPresent:
		*v = expr.Null
	case t.Kind == expr.String:
		v.SetText(b.Texts[cell.Bits])
	default:
		v.SetInt(cell.Bits)
	}
}

// sortKey turns the bits of a number, a time or a bool into an int that sorts as the value does, and back.
func sortKey(bits int64, t expr.Type) int64 {
	if t.Kind == expr.Float {
		return bits ^ bits>>63&math.MaxInt64
	}
	return bits
}

// Clear drops the rows and their strings.
func (b *Batch) Clear() {
	clear(b.Texts)
	b.cells, b.Texts = b.cells[:0], b.Texts[:0]
}
