package table

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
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

func packedIn(ed *block.Editor) packed { return packedAt(arena.MemOf(ed.Block), ed.Start) }

func packedAt(m arena.Mem, start int) packed { return packed{m, start, m.Uint16(start)} }

func (t packed) keyWidth() int { return t.widths & 15 }
func (t packed) aWidth() int   { return t.widths >> 4 & 15 }
func (t packed) bWidth() int   { return t.widths >> 8 & 15 }
func (t packed) hasB() bool    { return t.widths&0xf00 != 0 }

// stride is that of a table without a column b.
func (t packed) stride() int       { return t.keyWidth() + t.aWidth() }
func (t packed) base() uint64      { return t.Word(t.start+2) & arena.Mask(t.widths>>12) }
func (t packed) first() int        { return t.start + 2 + t.widths>>12 }
func (t packed) key(at int) uint64 { return t.Word(at) & arena.Mask(t.widths) }

// seek returns the offset of the first row whose stored key is at least key, or end.
func (t packed) seek(key uint64, end int) int {
	at := t.first()
	stride := t.stride()
	mask := arena.Mask(t.widths)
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
	stride, mask := t.stride(), arena.Mask(t.aWidth())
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

// FirstBucket returns the oldest bucket of the counter in ed, which must not be empty.
func FirstBucket(ed *block.Editor) uint64 {
	t := packedIn(ed)
	return t.base() + t.key(t.first())
}

// Start gives an empty counter its first row.
func Start(ed *block.Editor, r Row) {
	a := codec.Zigzag(r.A)
	baseWidth, aWidth := widthOf(r.Key|1), widthOf(a|1)
	m := ed.Resize(ed.End, 2+baseWidth+1+aWidth)
	m.SetUint16(ed.Start, 1|aWidth<<4|baseWidth<<12)
	m.SetBefore(ed.Start+2+baseWidth, baseWidth, r.Key)
	m.SetByte(ed.Start+2+baseWidth, 0)
	m.SetBefore(ed.End, aWidth, a)
}

// AddInPlace adds a value to a bucket of the counter in ed, which must not be empty. It declines if the result doesn't
// fit, or if the counter has a bucket from before the time trimBefore.
func AddInPlace(ed *block.Editor, bucket uint64, value, unit, trimBefore int64) bool {
	t := packedIn(ed)
	key := bucket - t.base()
	stride := t.stride()
	shift := uint(8*t.keyWidth()) & 63
	if t.hasB() || stride > 8 || key > arena.Mask(t.widths) || int64(t.base()+t.key(t.first()))*unit < trimBefore {
		return false
	}
	at := ed.End - stride
	if last := t.key(at); key > last {
		at = ed.End
	} else if key < last {
		at = t.seek(key, ed.End)
	}
	found := at < ed.End && t.key(at) == key
	if found {
		// A sum that wraps is too large to fit.
		value += codec.Unzigzag(t.Word(at) >> shift & arena.Mask(t.aWidth()))
	}
	a, m := codec.Zigzag(value), t.Mem
	if a > arena.Mask(t.aWidth()) {
		return false
	}
	if !found {
		m = ed.Resize(at, stride)
	}
	m.SetBefore(at+stride, stride, key|a<<shift)
	return true
}

// AddMemberInPlace notes a sighting in the inline set in ed, which keeps no first times and isn't empty. It declines if that
// doesn't fit, or if the set is full or may have members from before trimBefore.
func AddMemberInPlace(ed *block.Editor, member uint64, time, unit, trimBefore int64, maxMembers int) bool {
	t := packedIn(ed)
	base, width := t.base(), t.aWidth()
	a := uint64(time)/uint64(unit) - base
	if t.hasB() || a > arena.Mask(width) || int64(base)*unit < trimBefore {
		return false
	}
	at := t.seek(member, ed.End)
	m := t.Mem
	stride := memberKeyWidth + width
	switch room := maxMembers*stride - (ed.End - t.first()); {
	case room < 0: // the limit was lowered, so a row that has expired must not come back
		return false
	case at < ed.End && t.Word(at) == member:
		a = max(a, t.Word(at+memberKeyWidth)&arena.Mask(width))
	case room == 0:
		return false
	default:
		m = ed.Resize(at, stride)
		m.SetWord(at, member)
	}
	m.SetBefore(at+stride, width, a)
	return true
}
