package table

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// FloatSum is the exact sum of any floats: a fixed-point number wide enough for all of them, after Kulisch. Rounded
// addition depends on its order, and copies' trees differ in shape. Exact addition doesn't, so a tree's nodes can keep
// sums, and copies still agree to the last bit.
type FloatSum struct {
	// limbs[i] counts in units of 2^(32i-1074). Each addition puts 32 bits at most into one, so carries can wait.
	limbs      [floatLimbs]int64
	Infinities int64
}

const (
	limbBits   = 32
	limbMask   = 1<<limbBits - 1
	floatLimbs = 67 // 2,098 bits for a float, and the rest for carries
	// FloatShift is how many bits of a FloatSum are below the point.
	FloatShift = 1074
)

// FloatSumClass is the class of a block that holds a FloatSum.
var FloatSumClass = arena.ClassOf(8 * (floatLimbs + 1))

// Add adds the float with these bits if sign is 1, and takes it away if sign is -1.
func (s *FloatSum) Add(floatBits, sign int64) {
	exponent, mantissa := uint(floatBits>>52&0x7ff), uint64(floatBits)&(1<<52-1)
	switch exponent {
	case 0x7ff:
		s.Infinities += sign
		return
	case 0:
	default:
		exponent, mantissa = exponent-1, mantissa|1<<52
	}
	sign *= floatBits>>63 | 1
	limbs, shift := s.limbs[exponent/limbBits:][:3], exponent%limbBits
	upper := mantissa >> (limbBits - shift)
	limbs[0] += sign * int64(mantissa<<shift&limbMask)
	limbs[1] += sign * int64(upper&limbMask)
	limbs[2] += sign * int64(upper>>limbBits)
}

// AddRows adds a table's rows from the i-th on.
func (s *FloatSum) AddRows(t *Table, i int, sign int64) {
	data := t.data
	stride := t.stride
	aWidth := t.aWidth
	aMask := t.aMask
	bMask := arena.Mask(t.bWidth)
	for at := t.start + i*stride + t.keyWidth; at < len(data); at += stride {
		s.Add(codec.Unzigzag(word(data, at)&aMask), sign)
		if b := word(data, at+aWidth) & bMask; b != 0 {
			s.Add(codec.Unzigzag(b), sign)
		}
	}
}

// AddTable adds all of a table's rows if sign is 1, and subtracts them if sign is -1.
func (s *FloatSum) AddTable(data []byte, sign int64) {
	var t Table
	t.Open(data)
	s.AddRows(&t, 0, sign)
}

// AddSum adds another sum.
func (s *FloatSum) AddSum(other *FloatSum) {
	for i := range s.limbs {
		s.limbs[i] += other.limbs[i]
	}
	s.Infinities += other.Infinities
}

// carry brings every limb below 2^32, and returns what is left over: -1 for a negative sum.
func (s *FloatSum) carry(sign int64) (rest int64) {
	for i := range s.limbs {
		rest += sign * s.limbs[i]
		s.limbs[i], rest = rest&limbMask, rest>>limbBits
	}
	return rest
}

// takeSign leaves the sum's magnitude in the limbs.
func (s *FloatSum) takeSign() (negative bool) {
	if s.carry(1) >= 0 {
		return false
	}
	s.carry(-1)
	return true
}

// Round returns the nearest float, which may be infinite. It overwrites s.
func (s *FloatSum) Round() float64 {
	if s.Infinities != 0 {
		return math.Inf(1)
	}
	negative, top := s.takeSign(), floatLimbs-1
	for top > 2 && s.limbs[top] == 0 {
		top--
	}
	// Take the leading 64 bits, and set the last of them if any later one is. That decides ties as all would.
	high, low := uint64(s.limbs[top]), uint64(s.limbs[top-1])<<limbBits|uint64(s.limbs[top-2])
	dropped := bits.Len64(high)
	leading, rest := high<<(64-dropped)|low>>dropped, low&(1<<dropped-1)
	for _, limb := range s.limbs[:top-2] {
		rest |= uint64(limb)
	}
	f := math.Ldexp(float64(leading|min(rest, 1)), (top-2)*limbBits+dropped-FloatShift)
	if negative {
		return -f
	}
	return f
}

// BigInt returns a finite sum times 2^FloatShift. It overwrites s.
func (s *FloatSum) BigInt() *big.Int {
	var digits [floatLimbs * limbBits / 8]byte
	negative := s.takeSign()
	for i, limb := range s.limbs {
		binary.BigEndian.PutUint32(digits[len(digits)-4*(i+1):], uint32(limb))
	}
	n := new(big.Int).SetBytes(digits[:])
	if negative {
		n.Neg(n)
	}
	return n
}
