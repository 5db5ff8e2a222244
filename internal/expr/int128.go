package expr

import (
	"cmp"
	"math"
	"math/bits"
)

// int128 is a two's complement integer whose magnitude is below 2^127. The product of two decimals with six places
// passes 64 bits at about nine million, so intermediate results need the room.
type int128 struct{ high, low uint64 }

func widen(n int64) int128 { return int128{uint64(n >> 63), uint64(n)} }

func powerOfTen(exponent uint8) int128 { return widen(int64(math.Pow10(int(exponent)))) }

// timesPowerOfTen drops the digits that a negative exponent moves past the point.
func timesPowerOfTen(n int64, exponent int) (product int128, fits bool) {
	const largestStep = 18
	if exponent < 0 {
		for ; exponent < 0; exponent += largestStep {
			n /= int64(powerOfTen(uint8(min(-exponent, largestStep))).low)
		}
		return widen(n), true
	}
	for product, fits = widen(n), true; exponent > 0 && fits; exponent -= largestStep {
		product, fits = product.multiply(powerOfTen(uint8(min(exponent, largestStep))))
	}
	return product, fits
}

func (a int128) isZero() bool     { return a.high|a.low == 0 }
func (a int128) isNegative() bool { return int64(a.high) < 0 }
func (a int128) fitsInt64() bool  { return a == widen(int64(a.low)) }

// fitsFloat reports whether a float holds a exactly, as it does every integer up to 2^53.
func (a int128) fitsFloat() bool { return a.fitsInt64() && a.low+1<<53 <= 1<<54 }

func (a int128) compare(b int128) int {
	if a.high != b.high {
		return cmp.Compare(int64(a.high), int64(b.high))
	}
	return cmp.Compare(a.low, b.low)
}

func (a int128) negatedIf(negate bool) int128 {
	if negate {
		a, _ = int128{}.subtractUnsigned(a)
	}
	return a
}

func (a int128) abs() int128 { return a.negatedIf(a.isNegative()) }

func (a int128) add(b int128) (sum int128, fits bool) {
	low, carry := bits.Add64(a.low, b.low, 0)
	sum = int128{a.high + b.high + carry, low}
	return sum, (a.isNegative() != b.isNegative() || sum.isNegative() == a.isNegative()) && sum != int128{high: 1 << 63}
}

func (a int128) multiply(b int128) (product int128, fits bool) {
	wide, narrow := a.abs(), b.abs()
	if narrow.high != 0 {
		wide, narrow = narrow, wide
	}
	carried, low := bits.Mul64(wide.low, narrow.low)
	excess, high := bits.Mul64(wide.high, narrow.low)
	high, carry := bits.Add64(high, carried, 0)
	return int128{high, low}.negatedIf(a.isNegative() != b.isNegative()), narrow.high|excess|carry|high>>63 == 0
}

// divide truncates toward zero, so the remainder has the sign of a. b must not be zero.
func (a int128) divide(b int128) (quotient, remainder int128) {
	remainder, divisor := a.abs(), b.abs()
	if remainder.high|divisor.high == 0 {
		quotient.low, remainder.low = remainder.low/divisor.low, remainder.low%divisor.low
	} else {
		for shift := remainder.bitLength() - divisor.bitLength(); shift >= 0; shift-- {
			quotient = quotient.shiftLeft(1)
			if rest, borrowed := remainder.subtractUnsigned(divisor.shiftLeft(shift)); !borrowed {
				remainder, quotient.low = rest, quotient.low|1
			}
		}
	}
	return quotient.negatedIf(a.isNegative() != b.isNegative()), remainder.negatedIf(a.isNegative())
}

// ratio returns the float that is nearest to a/b. b must not be zero.
func (a int128) ratio(b int128) float64 {
	if a.fitsFloat() && b.fitsFloat() {
		return float64(int64(a.low)) / float64(int64(b.low))
	}
	// Long division gives the leading 63 or 64 bits. The last is set if any later one is, which decides ties as all would.
	aBits, bBits := a.abs().bitLength(), b.abs().bitLength()
	remainder, divisor := a.abs().shiftLeft(127-aBits), b.abs().shiftLeft(127-bBits)
	var leading uint64
	for range 64 {
		leading <<= 1
		if rest, borrowed := remainder.subtractUnsigned(divisor); !borrowed {
			remainder, leading = rest, leading|1
		}
		remainder = remainder.shiftLeft(1)
	}
	magnitude := math.Ldexp(float64(leading|min(remainder.high|remainder.low, 1)), aBits-bBits-63)
	if a.isNegative() != b.isNegative() {
		return -magnitude
	}
	return magnitude
}

func (a int128) subtractUnsigned(b int128) (difference int128, borrowed bool) {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	high, borrow := bits.Sub64(a.high, b.high, borrow)
	return int128{high, low}, borrow != 0
}

func (a int128) bitLength() int {
	if a.high != 0 {
		return 64 + bits.Len64(a.high)
	}
	return bits.Len64(a.low)
}

func (a int128) shiftLeft(n int) int128 {
	if n >= 64 {
		return int128{high: a.low << (n - 64)}
	}
	return int128{a.high<<n | a.low>>(64-n), a.low << n}
}
