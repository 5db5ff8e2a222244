package table

import (
	"math"
	"math/big"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Total is a counter's value over some buckets. Its meaning depends on the fold.
type Total struct{ A, B int64 }

// Fold is how a counter combines values.
type Fold uint8

const (
	FoldNone Fold = iota // not a counter
	// FoldAdd keeps a + b<<64, so that a sum is exact even if parts of it overflow. It fits an int64 if b is 0.
	FoldAdd
	// FoldMin and FoldMax keep the value in a. Floats are mapped to ints of the same order.
	FoldMin
	FoldMax
	// FoldFloat keeps the bits of a sum in a, and of the rounding error so far in b. That is for one bucket;
	// buckets are added up in a FloatSum.
	FoldFloat
)

// Summarised reports whether a tree's branches keep totals.
func (f Fold) Summarised() bool { return f != FoldNone && f != FoldFloat }

// Identity returns the total of no values.
func (f Fold) Identity() Total {
	switch f {
	case FoldMin:
		return Total{A: math.MaxInt64}
	case FoldMax:
		return Total{A: math.MinInt64}
	default:
		return Total{}
	}
}

// Combine returns the total of two totals.
func (f Fold) Combine(x, y Total) Total {
	switch f {
	case FoldAdd:
		sum := Total{x.A + y.A, x.B + y.B}
		if (x.A^sum.A)&(y.A^sum.A) < 0 {
			sum.B += y.A>>63 | 1
		}
		return sum
	case FoldMin:
		return Total{A: min(x.A, y.A)}
	case FoldMax:
		return Total{A: max(x.A, y.A)}
	default:
		// Knuth's two-sum recovers exactly what the addition rounded away.
		p, q := FloatOf(x.A), FloatOf(y.A)
		sum := p + q
		part := sum - p
		lost := FloatOf(x.B) + FloatOf(y.B) + ((p - (sum - part)) + (q - part))
		if math.IsNaN(lost) {
			return Total{A: BitsOf(math.Inf(1))} // processors differ in the bits of a NaN
		}
		return Total{BitsOf(sum), BitsOf(lost)}
	}
}

// Rows folds a table's rows from the i-th on into sum. The table must lie in the pool.
func (f Fold) Rows(sum Total, t *Table, i int) Total {
	if f == FoldAdd && i < t.Rows {
		if p := packedAt(arena.MemOf(t.data), 0); p.isNarrow() {
			return f.Combine(sum, Total{A: p.sum(t.start+i*t.stride, len(t.data))})
		}
	}
	for ; i < t.Rows; i++ {
		sum = f.Combine(sum, t.Row(i).Total)
	}
	return sum
}

var unzigzagged = func() (values [256]int8) {
	for i := range values {
		values[i] = int8(codec.Unzigzag(uint64(i)))
	}
	return values
}()

// FloatOf returns the float with these bits.
func FloatOf(bits int64) float64 { return math.Float64frombits(uint64(bits)) }

// BitsOf is the inverse of FloatOf.
func BitsOf(f float64) int64 { return int64(math.Float64bits(f)) }

// Ordered maps a float's bits to an int that sorts as the float does, and back.
func Ordered(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }

// BigInt returns a total of FoldAdd.
func (t Total) BigInt() *big.Int {
	n := big.NewInt(t.B)
	return n.Add(n.Lsh(n, 64), big.NewInt(t.A))
}
