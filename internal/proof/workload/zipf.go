package workload

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks 0 to n-1 with probability in proportion to (rank+1)^-exponent,
// in constant time and memory. It inverts the integral of x^-exponent and
// rejects the sliver by which a rank's strip under that curve exceeds its
// weight. rand.Zipf works the same way, but only for exponents above 1.
type zipf struct {
	n, exponent float64
	low, span   float64 // the range of the integral
	sure        float64 // x is accepted untested if it is within this of its rank
}

func newZipf(n uint64, exponent float64) *zipf {
	z := &zipf{n: float64(n), exponent: exponent}
	z.low = z.integral(1.5) - 1
	z.span = z.integral(z.n+0.5) - z.low
	z.sure = 2 - z.inverse(z.integral(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) integral(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Pow(x, 1-z.exponent) / (1 - z.exponent)
}

func (z *zipf) inverse(area float64) float64 {
	switch z.exponent {
	case 1:
		return math.Exp(area)
	case 0.8: // drawn for every Tallowmere event, and several times faster than Pow
		x := area / 5
		return (x * x) * (x * x) * x
	}
	return math.Exp(math.Log(area*(1-z.exponent)) / (1 - z.exponent))
}

func (z *zipf) draw(r *rand.Rand) uint64 {
	for {
		area := z.low + r.Float64()*z.span
		x := z.inverse(area)
		k := min(max(math.Floor(x+0.5), 1), z.n)
		if k-x <= z.sure || area >= z.integral(k+0.5)-math.Pow(k, -z.exponent) {
			return uint64(k) - 1
		}
	}
}
