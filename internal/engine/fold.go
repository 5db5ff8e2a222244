package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// total is a counter's value over some buckets. Its meaning depends on the fold.
type total struct{ a, b int64 }

// fold is how a counter combines values.
type fold uint8

const (
	foldNone fold = iota // not a counter
	// foldAdd keeps a + b<<64, so that a sum is exact even if parts of it overflow. It fits an int64 if b is 0.
	foldAdd
	// foldMin and foldMax keep the value in a. Floats are mapped to ints of the same order.
	foldMin
	foldMax
	// foldFloat keeps the bits of a sum in a, and of the rounding error so far in b. That is for one bucket;
	// buckets are added up in a floatSum.
	foldFloat
)

// summarised reports whether a tree's branches keep totals.
func (f fold) summarised() bool { return f != foldNone && f != foldFloat }

func (f fold) identity() total {
	switch f {
	case foldMin:
		return total{a: math.MaxInt64}
	case foldMax:
		return total{a: math.MinInt64}
	default:
		return total{}
	}
}

func (f fold) combine(x, y total) total {
	switch f {
	case foldAdd:
		sum := total{x.a + y.a, x.b + y.b}
		if (x.a^sum.a)&(y.a^sum.a) < 0 {
			sum.b += y.a>>63 | 1
		}
		return sum
	case foldMin:
		return total{a: min(x.a, y.a)}
	case foldMax:
		return total{a: max(x.a, y.a)}
	default:
		// Knuth's two-sum recovers exactly what the addition rounded away.
		p, q := floatOf(x.a), floatOf(y.a)
		sum := p + q
		part := sum - p
		lost := floatOf(x.b) + floatOf(y.b) + ((p - (sum - part)) + (q - part))
		if math.IsNaN(lost) {
			return total{a: bitsOf(math.Inf(1))} // processors differ in the bits of a NaN
		}
		return total{bitsOf(sum), bitsOf(lost)}
	}
}

// rows folds a table's rows from the i-th on into sum. The table must lie in the pool.
func (f fold) rows(sum total, t *table, i int) total {
	if f == foldAdd && i < t.rows {
		if p := packedAt(arena.MemOf(t.data), 0); p.isNarrow() {
			return f.combine(sum, total{a: p.sum(t.start+i*t.stride, len(t.data))})
		}
	}
	for ; i < t.rows; i++ {
		sum = f.combine(sum, t.row(i).total)
	}
	return sum
}

var unzigzagged = func() (values [256]int8) {
	for i := range values {
		values[i] = int8(codec.Unzigzag(uint64(i)))
	}
	return values
}()

func floatOf(bits int64) float64 { return math.Float64frombits(uint64(bits)) }
func bitsOf(f float64) int64     { return int64(math.Float64bits(f)) }

// ordered maps a float's bits to an int that sorts as the float does, and back.
func ordered(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }
