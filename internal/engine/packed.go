package engine

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Nearly every write to a table changes or adds one row that fits its columns, and nearly every read adds up small
// values. This file does just that, with little more than the table's header in registers, and leaves every other case
// to table.go.

// packed is a table that isn't empty, at an offset of a block.
type packed struct {
	arena.Mem
	start, widths int
}

func packedIn(ed *editor) packed { return packedAt(arena.MemOf(ed.block), ed.start) }

func packedAt(m arena.Mem, start int) packed { return packed{m, start, m.Uint16(start)} }

func (t packed) keyWidth() int { return t.widths & 15 }
func (t packed) aWidth() int   { return t.widths >> 4 & 15 }
func (t packed) bWidth() int   { return t.widths >> 8 & 15 }
func (t packed) hasB() bool    { return t.widths&0xf00 != 0 }

// stride is that of a table without a column b.
func (t packed) stride() int       { return t.keyWidth() + t.aWidth() }
func (t packed) base() uint64      { return t.Word(t.start+2) & maskOf(t.widths>>12) }
func (t packed) first() int        { return t.start + 2 + t.widths>>12 }
func (t packed) key(at int) uint64 { return t.Word(at) & maskOf(t.widths) }

// seek returns the offset of the first row whose stored key is at least key, or end.
func (t packed) seek(key uint64, end int) int {
	at, stride, mask := t.first(), t.stride(), maskOf(t.widths)
	// Subtracting instead of comparing leaves the processor no branch to guess.
	for n := int(uint32(end-at)/uint32(stride)) + 1; n > 1; {
		step := n >> 1 * stride
		_, below := bits.Sub64(t.Word(at+step-stride)&mask, key, 0)
		at, n = at+step&-int(below), n-n>>1
	}
	return at
}

// isNarrow reports whether a counter's values are too few and too small for their sum to overflow.
func (t packed) isNarrow() bool { return !t.hasB() && t.aWidth() <= 6 }

// firstFrom is seek for a counter's bucket. Most windows hold all of a table or none of it.
func (t packed) firstFrom(bucket uint64, end int) int {
	switch key := bucket - min(bucket, t.base()); {
	case key <= t.key(t.first()):
		return t.first()
	case key > t.key(end-t.stride()):
		return end
	default:
		return t.seek(key, end)
	}
}

// sum adds up a narrow counter's rows between two offsets.
func (t packed) sum(at, end int) (sum int64) {
	stride, mask := t.stride(), maskOf(t.aWidth())
	at += t.keyWidth()
	if t.aWidth() == 1 {
		for ; at < end; at += stride {
			sum += int64(unzigzagged[byte(t.Byte(at))])
		}
		return sum
	}
	for ; at < end; at += stride {
		sum += codec.Unzigzag(t.Word(at) & mask)
	}
	return sum
}

// setBefore stores the low 1 to 8 bytes of v just before an offset, which is at least 8.
func setBefore(m arena.Mem, end, width int, v uint64) {
	m.SetWord(end-8, m.Word(end-8)&maskOf(8-width)|v<<(uint(-8*width)&63))
}

// startTable gives an empty counter its first row.
func (ed *editor) startTable(r row) {
	a := codec.Zigzag(r.a)
	baseWidth, aWidth := widthOf(r.key|1), widthOf(a|1)
	m := ed.resize(ed.end, 2+baseWidth+1+aWidth)
	m.SetUint16(ed.start, 1|aWidth<<4|baseWidth<<12)
	setBefore(m, ed.start+2+baseWidth, baseWidth, r.key)
	m.SetByte(ed.start+2+baseWidth, 0)
	setBefore(m, ed.end, aWidth, a)
}

// addInPlace adds a value to a bucket of the table in ed, if the result fits.
func addInPlace(ed *editor, bucket uint64, value int64) bool {
	if ed.start == ed.end {
		return false
	}
	t := packedIn(ed)
	key, stride, shift := bucket-t.base(), t.stride(), uint(8*t.keyWidth())&63
	if t.hasB() || stride > 8 || key > maskOf(t.widths) {
		return false
	}
	at := ed.end - stride
	if last := t.key(at); key > last {
		at = ed.end
	} else if key < last {
		at = t.seek(key, ed.end)
	}
	found := at < ed.end && t.key(at) == key
	if found {
		// A sum that wraps is too large to fit.
		value += codec.Unzigzag(t.Word(at) >> shift & maskOf(t.aWidth()))
	}
	a, m := codec.Zigzag(value), t.Mem
	if a > maskOf(t.aWidth()) {
		return false
	}
	if !found {
		m = ed.resize(at, stride)
	}
	setBefore(m, at+stride, stride, key|a<<shift)
	return true
}

// addMemberInPlace notes a sighting in the inline set in ed, which keeps no first times. It declines if that
// doesn't fit, or if the set is full or may have members from before trimBefore.
func addMemberInPlace(ed *editor, o *object, member uint64, time, trimBefore int64) bool {
	if ed.start == ed.end {
		return false
	}
	t := packedIn(ed)
	base, width := t.base(), t.aWidth()
	a := uint64(time)/uint64(o.unit) - base
	if t.hasB() || a > maskOf(width) || int64(base)*o.unit < trimBefore {
		return false
	}
	at, m, stride := t.seek(member, ed.end), t.Mem, memberKeyWidth+width
	switch {
	case at < ed.end && t.Word(at) == member:
		a = max(a, t.Word(at+memberKeyWidth)&maskOf(width))
	case ed.end-t.first() >= o.MaxMembers*stride:
		return false
	default:
		m = ed.resize(at, stride)
		m.SetWord(at, member)
	}
	setBefore(m, at+stride, width, a)
	return true
}
