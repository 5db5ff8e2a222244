// Package run encodes the items of a sequence.
package run

import (
	"encoding/binary"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Run is a sequence's items from oldest to newest, with the strings that they repeat stored once, as names:
//
//	count u16 | tie u32 | oldest time | newest time | items at u16 | names u8 | size of each name | uses of each name | names | items
//
// The names and items are those of a codec.Block. A name leaves with the last item that uses it, so that nothing of
// an expired or erased event stays behind. tie is how many earlier items of the sequence had the oldest one's time. No
// bytes at all are an empty run.
type Run []byte

const (
	runTieAt    = 2
	runOldestAt = runTieAt + 4
	runNewestAt = runOldestAt + codec.TimeBytes
	runItemsAt  = runNewestAt + codec.TimeBytes
	runNamesAt  = runItemsAt + 2
	HeaderBytes = runNamesAt + 1

	minNameBytes = 2
	maxNameBytes = 255
	maxNameUses  = 255
)

// Writer adds items to runs. It holds their scratch space, so it serves one goroutine at a time. The zero value is ready to use.
type Writer struct{ bytes, cells []byte }

// Count returns the number of items.
func (r Run) Count() int {
	if len(r) == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(r))
}

// Tie returns how many earlier items of the sequence had the time of this run's oldest.
func (r Run) Tie() uint32 { return binary.LittleEndian.Uint32(r[runTieAt:]) }

// Oldest returns the time of the oldest item. The run must not be empty.
func (r Run) Oldest() int64 { return codec.LoadTime(r[runOldestAt:]) }

// Newest returns the time of the newest item. The run must not be empty.
func (r Run) Newest() int64 { return codec.LoadTime(r[runNewestAt:]) }
func (r Run) names() int    { return int(r[runNamesAt]) }

// Sizes returns the size of each name.
func (r Run) Sizes() []byte { return r[HeaderBytes : HeaderBytes+r.names()] }
func (r Run) uses() []byte  { return r[HeaderBytes+r.names() : HeaderBytes+2*r.names()] }

func (r Run) setCount(n int) { binary.LittleEndian.PutUint16(r, uint16(n)) }

// SetTie sets what Tie returns.
func (r Run) SetTie(tie uint32)    { binary.LittleEndian.PutUint32(r[runTieAt:], tie) }
func (r Run) setOldest(time int64) { codec.AppendTime(r[:runOldestAt], time) }
func (r Run) setNewest(time int64) { codec.AppendTime(r[:runNewestAt], time) }

// NameAt returns the offset of the i-th name, or of the items if i is the number of names.
func (r Run) NameAt(i int) int {
	at := HeaderBytes + 2*r.names()
	for _, size := range r[HeaderBytes : HeaderBytes+i] {
		at += int(size)
	}
	return at
}

// ItemsAt returns the offset of the oldest item.
func (r Run) ItemsAt() int      { return int(binary.LittleEndian.Uint16(r[runItemsAt:])) }
func (r Run) setItemsAt(at int) { binary.LittleEndian.PutUint16(r[runItemsAt:], uint16(at)) }

// Item parses the item at an offset.
func (r Run) Item(at int) (gap int64, cellsAt, end int) { return itemAt(arena.MemOf(r), at) }

func itemAt(m arena.Mem, at int) (gap int64, cellsAt, end int) {
	// The head's length is hard to guess, and so is whether a size follows it. Both are found without a branch.
	word := m.Word(at)
	last := ^word&0x8080808080 | 1<<47
	lastBit := uint(bits.TrailingZeros64(last))
	size := int(word & codec.ItemSizeMask)
	follows := (size - 1) >> 63
	size |= int(byte(word>>1>>(lastBit&63))) & follows
	if lastBit == 47 || size >= 0x80 {
		return longItemAt(m, at)
	}
	word &= last ^ (last - 1)
	head := word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0x7f<<28)
	cellsAt = at + 1 - follows + int(lastBit>>3)
	return int64(head >> codec.ItemSizeBits), cellsAt, cellsAt + size
}

// longItemAt is itemAt for a gap of over 99 days, or cells of 128 bytes or more.
func longItemAt(m arena.Mem, at int) (gap int64, cellsAt, end int) {
	head, cellsAt := m.Uvarint(at)
	size := head & codec.ItemSizeMask
	if size == 0 {
		size, cellsAt = m.Uvarint(cellsAt)
	}
	return int64(head >> codec.ItemSizeBits), cellsAt, cellsAt + size
}

// Cell parses the cell at an offset. The bytes of a CellBytes end at end.
func (r Run) Cell(at int) (form uint64, number, end int) {
	head, n := block.Uvarint(r, at)
	form = head & codec.CellFormMask
	number = int(head >> codec.CellFormBits)
	end = at + n
	if form == codec.CellBytes {
		end += number
	}
	return form, number, end
}

// AddItem inserts an item after all that are no later. cells come from a command, and have been checked.
func (w *Writer) AddItem(textColumns uint32, ed *block.Editor, time int64, cells []byte) {
	if ed.Start == ed.End {
		r := Run(ed.Splice(0, 0, HeaderBytes))
		clear(r)
		r.setItemsAt(HeaderBytes)
		r.setOldest(time)
		r.setNewest(time)
	}
	stored := w.intern(textColumns, ed, cells)
	m, start := arena.MemOf(ed.Block), ed.Start
	m.SetUint16(start, m.Uint16(start)+1)
	gap := time - timeAt(m, start+runNewestAt)
	if gap < 0 {
		w.insertItem(ed, time, stored)
		return
	}
	m.SetBefore(start+runNewestAt+codec.TimeBytes, codec.TimeBytes, uint64(time))
	if n := len(stored); n > 0 && n <= codec.ItemSizeMask && gap < 1<<(35-codec.ItemSizeBits) {
		// The usual item fits a word.
		head, size := spreadUvarint(uint64(gap)<<codec.ItemSizeBits | uint64(n))
		bytes := uint64(stored[0]) | uint64(stored[min(1, n-1)])<<8 | uint64(stored[n-1])<<16
		m = ed.Resize(ed.End, size+n)
		m.SetBefore(ed.End, size+n, head|bytes<<(8*uint(size)&63))
		return
	}
	item := codec.AppendItem(w.bytes[:0], gap, stored)
	w.bytes = item
	m = ed.Resize(ed.End, len(item))
	copy(m.Bytes(ed.End-len(item), len(item)), item)
}

// SetOnlyItem makes the run one item, which uses no names. It moves the record only if the size changes.
func (w *Writer) SetOnlyItem(ed *block.Editor, time int64, cells []byte) {
	var header [HeaderBytes]byte
	r := Run(codec.AppendItem(append(w.bytes[:0], header[:]...), 0, cells))
	r.setCount(1)
	r.setItemsAt(HeaderBytes)
	r.setOldest(time)
	r.setNewest(time)
	w.bytes = r
	ed.Replace(r)
}

func timeAt(m arena.Mem, at int) int64 { return int64(m.Word(at) & (1<<(8*codec.TimeBytes) - 1)) }

// insertItem places an item that is before the newest.
func (w *Writer) insertItem(ed *block.Editor, time int64, stored []byte) {
	r := Run(ed.Bytes())
	m, at := arena.MemOf(r), r.ItemsAt()
	previous, next := time, r.Oldest()
	if time < next {
		r.setOldest(time)
		r.SetTie(0)
	}
	for _, _, end := itemAt(m, at); next <= time; {
		var gap int64
		at = end
		gap, _, end = itemAt(m, at)
		previous, next = next, next+gap
	}
	// The head of the item that follows gets a shorter gap.
	head, replaced := block.Uvarint(r, at)
	item := codec.AppendItem(w.bytes[:0], time-previous, stored)
	item = binary.AppendUvarint(item, uint64(next-time)<<codec.ItemSizeBits|head&codec.ItemSizeMask)
	w.bytes = item
	copy(ed.Splice(at, replaced, len(item))[at:], item)
}

// DropItems drops the oldest items of the run in ed until at most keep are left, none of them before horizon.
func DropItems(ed *block.Editor, keep int, horizon int64) {
	r := Run(ed.Bytes())
	count := r.Count()
	if count == 0 || (count <= keep && r.Oldest() >= horizon) {
		return
	}
	if keep == 0 || r.Newest() < horizon {
		ed.Replace(nil)
		return
	}
	start := r.ItemsAt()
	oldest := r.Oldest()
	tie := r.Tie()
	unused := false
	at := start
	for _, cellsAt, end := r.Item(at); count > keep || oldest < horizon; count-- {
		var gap int64
		unused, at = releaseNames(arena.MemOf(r), cellsAt, end) || unused, end
		gap, cellsAt, end = r.Item(at)
		oldest, tie = oldest+gap, tie+1
		if gap > 0 {
			tie = 0
		}
	}
	r.setCount(count)
	r.setOldest(oldest)
	r.SetTie(tie)
	ed.Splice(start, at-start, 0)
	if unused {
		dropUnusedNames(ed)
	}
}

// Split moves the newer half of a run's items, of which it has at least two, to a new block.
func Split(ed *block.Editor) block.Editor {
	r := Run(ed.Bytes())
	count, kept := r.Count(), r.Count()/2
	upper := ed.Heap.NewBlock(r, 0)
	DropItems(&upper, count-kept, 0)

	newest, cut := r.Oldest(), 0
	for i, at := 0, r.ItemsAt(); i < count; i++ {
		gap, cellsAt, end := r.Item(at)
		if i >= kept {
			releaseNames(arena.MemOf(r), cellsAt, end)
		} else {
			cut = end
			if i > 0 {
				newest += gap
			}
		}
		at = end
	}
	r.setCount(kept)
	r.setNewest(newest)
	ed.Splice(cut, len(r)-cut, 0)
	dropUnusedNames(ed)
	return upper
}

// CountBefore returns how many of a run's items are earlier than a time.
func (r Run) CountBefore(time int64) (count int) {
	switch {
	case r.Oldest() >= time:
		return 0
	case r.Newest() < time:
		return r.Count()
	}
	_, _, end := r.Item(r.ItemsAt())
	for at := r.Oldest(); at < time; count++ {
		var gap int64
		gap, _, end = r.Item(end)
		at += gap
	}
	return count
}

// locate returns where the i-th item starts and ends, and its time.
func (r Run) locate(i int) (start, end int, time int64) {
	start, time = r.ItemsAt(), r.Oldest()
	_, _, end = r.Item(start)
	for range i {
		var gap int64
		start = end
		gap, _, end = r.Item(start)
		time += gap
	}
	return start, end, time
}

// Slice returns some items, at least one, as a block of an answer.
func (r Run) Slice(first, end int) codec.Block {
	b := codec.Block{Newest: r.Newest(), Sizes: r.Sizes(), Names: r[r.NameAt(0):r.ItemsAt()]}
	start, _, _ := r.locate(first)
	stop := len(r)
	if end < r.Count() {
		_, stop, b.Newest = r.locate(end - 1)
	}
	b.Items = r[start:stop]
	return b
}

// spreadUvarint returns the varint of a number from 1 to 2^35-1, and its size, without a branch.
func spreadUvarint(v uint64) (word uint64, size int) {
	size = int(uint(bits.Len64(v)+6) * 37 >> 8) // divided by 7
	word = v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	return word | 0x80808080&arena.Mask(size-1), size
}
