package reduce

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/latelydb/lately/internal/expr"
)

// weightedQuantile is the accumulator of a Quantile with a Weight. It gives what quantile would if each row came so many times.
type weightedQuantile struct {
	quantile
	weight int // the column's place in a row

	rows    []weightedKey
	total   uint64
	unknown bool // a weight is negative, or their total overflows
}

type weightedKey struct {
	key    int64
	weight uint64
}

func (c *compiler) compileWeight(empty quantile) {
	weight, err := c.column(c.Weight)
	if err != nil {
		c.failf("weight", "%w", err)
	} else if weight.Type.Kind != expr.Int {
		c.failf("weight", "must name an int, and %s is %v", c.Weight, weight.Type)
	}
	place := weight.Register - c.time.Register
	c.newAccumulator = func(expr.Frame) accumulator { return &weightedQuantile{quantile: empty, weight: place} }
	c.RowCost += 2 * sortingCost
}

func (q *weightedQuantile) add(rows *Batch, of int) {
	for at := 0; at < len(rows.cells); at += rows.width {
		if cell, weight := rows.cells[at+of], rows.cells[at+q.weight]; cell.IsPresent && weight.IsPresent {
			var carry uint64
			q.total, carry = bits.Add64(q.total, uint64(weight.Bits), 0)
			q.rows = append(q.rows, weightedKey{sortKey(cell.Bits, q.of), uint64(weight.Bits)})
			q.unknown = q.unknown || weight.Bits < 0 || carry != 0
		}
	}
}

func (q *weightedQuantile) finish(func(Row)) expr.Value {
	switch {
	case q.unknown:
		return expr.Unknown
	case q.total == 0:
		return expr.Null
	}
	slices.SortFunc(q.rows, func(a, b weightedKey) int { return cmp.Compare(a.key, b.key) })
	high, low := bits.Mul64(uint64(q.q), q.total-1)
	rank, fraction := bits.Div64(high, low, uint64(q.one))
	return q.between(q.keyAt(rank), q.keyAt(rank+min(fraction, 1)), int64(fraction))
}

// keyAt follows the sorting, and takes a rank below the total.
func (q *weightedQuantile) keyAt(rank uint64) int64 {
	i := 0
	for ; rank >= q.rows[i].weight; i++ {
		rank -= q.rows[i].weight
	}
	return q.rows[i].key
}

func (q *weightedQuantile) reset() { q.rows, q.total, q.unknown = q.rows[:0], 0, false }
