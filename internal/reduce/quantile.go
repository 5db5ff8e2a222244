package reduce

import (
	"math"
	"math/bits"
	"slices"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
)

// maxQPlaces is enough to name any row of the longest sequence.
const maxQPlaces = 4

// quantile is the accumulator of Quantile. It interpolates between the two nearest values, as SQL's percentile_cont does.
type quantile struct {
	q, one      int64 // the quantile is q/one
	of          expr.Type
	interpolate *formula

	keys  []int64
	frame expr.Frame
}

func (c *compiler) compileQuantile() {
	c.needNumber()
	for places := range uint8(maxQPlaces + 1) {
		q, exact, ok := api.ParseUnits(c.Q, int(places))
		if one := int64(math.Pow10(int(places))); ok && exact && q >= 0 && q <= one {
			empty := quantile{q: q, one: one, of: c.of.Type}
			empty.interpolate = c.newFormula("low + (high - low) * fraction",
				Column{"low", c.of.Type}, Column{"high", c.of.Type}, Column{"fraction", expr.Type{Kind: expr.Decimal, Places: places}})
			c.Result.Type, c.newAccumulator = empty.interpolate.result.Type, func(expr.Frame) accumulator { return new(empty) }
			if c.RowCost += sortingCost; c.Weight != "" {
				c.compileWeight(empty)
			}
			return
		}
	}
	c.failf("q", "must be from 0 to 1, with at most %d digits after the point", maxQPlaces)
}

func (q *quantile) add(rows *Batch, of int) {
	for at := of; at < len(rows.cells); at += rows.width {
		if cell := rows.cells[at]; cell.IsPresent {
			q.keys = append(q.keys, sortKey(cell.Bits, q.of))
		}
	}
}

func (q *quantile) finish(func(Row)) expr.Value {
	if len(q.keys) == 0 {
		return expr.Null
	}
	position := q.q * int64(len(q.keys)-1)
	rank, fraction := int(position/q.one), position%q.one
	selectRank(q.keys, rank)
	low, high := q.keys[rank], q.keys[rank]
	if fraction > 0 {
		high = slices.Min(q.keys[rank+1:])
	}
	return q.between(low, high, fraction)
}

// between interpolates between two sort keys.
func (q *quantile) between(low, high, fraction int64) expr.Value {
	return q.interpolate.compute(&q.frame, intValue(sortKey(low, q.of)), intValue(sortKey(high, q.of)), intValue(fraction))
}

func (q *quantile) reset() { q.keys = q.keys[:0] }

// selectRank moves to keys[rank] the key that sorting would put there, with no smaller one after it. It is a quickselect that
// sorts whatever is left after too many rounds, so no order of events makes it quadratic.
func selectRank(keys []int64, rank int) {
	const fewKeys = 12
	for rounds := 2 * bits.Len(uint(len(keys))); rounds > 0 && len(keys) > fewKeys; rounds-- {
		a, b, c := keys[0], keys[len(keys)/2], keys[len(keys)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		split := partition(keys, pivot)
		if split == 0 { // the pivot is the least key, so split off its equals
			if pivot == math.MaxInt64 {
				return
			}
			if split = partition(keys, pivot+1); rank < split {
				return
			}
		}
		if rank < split {
			keys = keys[:split]
		} else {
			keys, rank = keys[split:], rank-split
		}
	}
	slices.Sort(keys)
}

// partition moves the keys that are below a bound to the front, and counts them. It always swaps, so that it needs no branch.
func partition(keys []int64, bound int64) (below int) {
	for i, key := range keys {
		keys[i], keys[below] = keys[below], key
		var step int
		if key < bound {
			step = 1
		}
		below += step
	}
	return below
}
