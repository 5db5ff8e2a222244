package dedup

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
)

// idIndex is a hash table of positions in an ID log.
type idIndex struct {
	lines   uint64
	limit   uint64 // the number of IDs at which to build a larger one
	pages   []arena.Ref
	tagMask uint32
	tagBits uint8
	crowded bool // an ID went over maxProbeLines past its home, so another index is due, with another secret
	hashing.IDHasher
}

// Line is one cache line of slots. A slot holds the low bits of a position above a tag, which is never 0 and is
// taken from the ID's hash. The last word isn't a slot: it repeats the latest one that found the line full and went on to the
// next, so a search goes on only while that one is live. Until then, while the index is being built, it counts the
// line's slots above a tag of 0.
type Line [idSlotsPerLine + 1]uint32

const (
	idSlotsPerLine = 15
	idLinesPerPage = 256
	maxProbeLines  = 128 // by chance, fewer than one ID in 10^14 goes so far
)

var idIndexPageClass = arena.ClassOf(idLinesPerPage * 64)

// idWindow tells the slots that point between a log's head and tail.
type idWindow struct{ start, length uint32 }

// newIDIndex sizes an index for this many IDs, without allocating it.
func newIDIndex(ids, seed uint64) idIndex {
	// An index is 54% to 66% full at first, and 82% at most. Shards grow at one rate, so if all chose alike they would
	// all be emptiest, and all be building, at once.
	slots := ids * 100 / (54 + seed%13)
	lines := max(slots/idSlotsPerLine, 3) + 1
	if lines > idLinesPerPage {
		lines = (lines + idLinesPerPage - 1) / idLinesPerPage * idLinesPerPage
	} else {
		lines = 1 << bits.Len64(lines-1)
	}
	// Positions wrap at no less than twice the slots. A line sheds its stale slots whenever it takes a new one, so one
	// rarely lasts long enough to look live again, and then costs only a look at the log.
	tagBits := uint8(32 - 1 - bits.Len64(lines*idSlotsPerLine))
	return idIndex{lines: lines, limit: lines * idSlotsPerLine * 82 / 100, tagBits: tagBits, tagMask: 1<<tagBits - 1}
}

func (x *idIndex) pageClass() arena.Class {
	return arena.ClassOf(int(min(x.lines, idLinesPerPage)) * 64)
}

// addPage allocates the next page, and reports whether one was missing.
func (x *idIndex) addPage(h *block.Heap) bool {
	if uint64(len(x.pages))*idLinesPerPage >= x.lines {
		return false
	}
	page := h.Alloc(x.pageClass())
	clear(h.Pool.Bytes(page, x.pageClass().Size()))
	x.pages = append(x.pages, page)
	return true
}

// window returns the range of slots that point at remembered IDs. Any other slot is free.
func (x *idIndex) window(t *Table) idWindow {
	return idWindow{uint32(t.Head) << (x.tagBits & 31), uint32(t.Len()) << (x.tagBits & 31)}
}

func (x *idIndex) hashOf(id *ID) uint64 { return x.Hash(id.Low, id.High) }

func (x *idIndex) tag(hash uint64) uint32 {
	tag := uint32(hash) & x.tagMask
	return tag | (tag-1)>>31 // never 0
}

func (x *idIndex) home(hash uint64) uint64 {
	number, _ := bits.Mul64(hash, x.lines)
	return number
}

func (x *idIndex) after(number uint64) uint64 {
	if number+1 == x.lines {
		return 0
	}
	return number + 1
}

func (x *idIndex) lineRef(number uint64) arena.Ref {
	return x.pages[number/idLinesPerPage] + arena.Ref(number%idLinesPerPage*64)
}

func (x *idIndex) line(pool *arena.Pool, number uint64) *Line {
	return arena.At[Line](pool, x.lineRef(number))
}

func (x *idIndex) slot(hash, at uint64) uint32 { return uint32(at)<<(x.tagBits&31) | x.tag(hash) }

func (x *idIndex) insert(pool *arena.Pool, live idWindow, hash, at uint64) {
	for number, probed := x.home(hash), 0; ; number, probed = x.after(number), probed+1 {
		line := x.line(pool, number)
		free := scanLine(line, 0, x.tagMask, live.start, live.length).firstFree()
		line[free] = x.slot(hash, at)
		if free < idSlotsPerLine {
			x.crowded = x.crowded || probed > maxProbeLines
			return
		}
	}
}

// buildBurst is how many lines an index that is being built prefetches at once.
const buildBurst = 128

// build is insert for an index that only build has filled. It takes up to buildBurst IDs from the log, of which the
// first is at a position.
func (x *idIndex) build(pool *arena.Pool, ids []byte, at uint64) {
	var (
		space  [buildBurst]*Line
		hashes [buildBurst]uint64
	)
	log, lines := arena.MemOf(ids), space[:min(len(ids)/IDBytes, buildBurst)]
	arena.PrefetchValue(&ids[0], 2*buildBurst*IDBytes) // these, and those of the next call
	for i := range lines {
		hashes[i] = x.Hash(log.Word(i*IDBytes), uint16(log.Uint16(i*IDBytes+8)))
		lines[i] = x.line(pool, x.home(hashes[i]))
	}
	arena.PrefetchAll(lines, 0)
	shift, mask := x.tagBits&31, x.tagMask
	position := uint32(at) << shift
	for i, line := range lines {
		hash := hashes[i]
		slot := position | max(uint32(hash)&mask, 1)
		position += mask + 1
		// Rotated, a count is itself, and a slot is too large to be one.
		if filled := bits.RotateLeft32(line[idSlotsPerLine], -int(shift)); filled < idSlotsPerLine {
			line[filled] = slot
			line[idSlotsPerLine] += mask + 1
		} else {
			x.buildOverflow(pool, hash, slot)
		}
	}
}

// buildOverflow places a slot whose own line is full.
func (x *idIndex) buildOverflow(pool *arena.Pool, hash uint64, slot uint32) {
	for number := x.home(hash); ; number = x.after(number) {
		line := x.line(pool, number)
		if filled := bits.RotateLeft32(line[idSlotsPerLine], -int(x.tagBits)); filled < idSlotsPerLine {
			line[filled] = slot
			line[idSlotsPerLine] += x.tagMask + 1
			return
		}
		line[idSlotsPerLine] = slot
	}
}

// lineScan has a bit for each word of a line that has the wanted tag, and above those one for each that is free.
type lineScan uint32

func (s lineScan) matches() uint32 { return uint32(s) & (1<<idSlotsPerLine - 1) }

func (s lineScan) spilled() bool { return s>>(16+idSlotsPerLine) == 0 }

// firstFree returns idSlotsPerLine for a full line.
func (s lineScan) firstFree() uint {
	return uint(bits.TrailingZeros32(uint32(s>>16)|1<<idSlotsPerLine)) % 16
}

// scanLinePortable clears the words that aren't live, and then looks for a tag and for room.
func scanLinePortable(line *Line, tag, mask, start, length uint32) (scan lineScan) {
	for i := range line {
		if line[i]-start >= length {
			line[i] = 0
		}
		if line[i]&mask == tag {
			scan |= 1 << i
		}
		if line[i]&mask == 0 {
			scan |= 1 << (16 + i)
		}
	}
	return scan
}

// Crowded reports whether the search for some ID would go through far more lines than chance allows. It reads the whole
// index, and is for tests.
func (t *Table) Crowded() bool {
	x, spilled := &t.index, 0
	for number := range x.lines {
		line, live := *x.line(t.pool, number), x.window(t)
		spilled++
		if !scanLine(&line, 0, x.tagMask, live.start, live.length).spilled() {
			spilled = 0
		}
		if spilled > 2*maxProbeLines {
			return true
		}
	}
	return false
}
