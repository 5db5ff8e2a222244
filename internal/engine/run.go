package engine

import (
	"encoding/binary"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// run is a sequence's items from oldest to newest, with the strings that they repeat stored once, as names:
//
//	count u16 | tie u32 | oldest time | newest time | items at u16 | names u8 | size of each name | uses of each name | names | items
//
// The names and items are those of a codec.Block. A name leaves with the last item that uses it, so that nothing of
// an expired or erased event stays behind. tie is how many earlier items of the sequence had the oldest one's time. No
// bytes at all are an empty run.
type run []byte

const (
	runTieAt    = 2
	runOldestAt = runTieAt + 4
	runNewestAt = runOldestAt + codec.TimeBytes
	runItemsAt  = runNewestAt + codec.TimeBytes
	runNamesAt  = runItemsAt + 2
	runSizesAt  = runNamesAt + 1

	minNameBytes = 2
	maxNameBytes = 255
	maxNameUses  = 255
)

func (r run) count() int {
	if len(r) == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(r))
}

func (r run) tie() uint32   { return binary.LittleEndian.Uint32(r[runTieAt:]) }
func (r run) oldest() int64 { return codec.LoadTime(r[runOldestAt:]) }
func (r run) newest() int64 { return codec.LoadTime(r[runNewestAt:]) }
func (r run) names() int    { return int(r[runNamesAt]) }
func (r run) sizes() []byte { return r[runSizesAt : runSizesAt+r.names()] }
func (r run) uses() []byte  { return r[runSizesAt+r.names() : runSizesAt+2*r.names()] }

func (r run) setCount(n int)       { binary.LittleEndian.PutUint16(r, uint16(n)) }
func (r run) setTie(tie uint32)    { binary.LittleEndian.PutUint32(r[runTieAt:], tie) }
func (r run) setOldest(time int64) { codec.AppendTime(r[:runOldestAt], time) }
func (r run) setNewest(time int64) { codec.AppendTime(r[:runNewestAt], time) }

// nameAt returns the offset of the i-th name, or of the items if i is the number of names.
func (r run) nameAt(i int) int {
	at := runSizesAt + 2*r.names()
	for _, size := range r[runSizesAt : runSizesAt+i] {
		at += int(size)
	}
	return at
}

func (r run) itemsAt() int      { return int(binary.LittleEndian.Uint16(r[runItemsAt:])) }
func (r run) setItemsAt(at int) { binary.LittleEndian.PutUint16(r[runItemsAt:], uint16(at)) }

// item parses the item at an offset.
func (r run) item(at int) (gap int64, cellsAt, end int) { return itemAt(arena.MemOf(r), at) }

func itemAt(m arena.Mem, at int) (gap int64, cellsAt, end int) {
	// The head's length is hard to guess, so it is found without a branch, unless the gap is over 99 days.
	word := m.Word(at)
	last, size := ^word&0x8080808080|1<<47, int(word&codec.ItemSizeMask)
	length := bits.TrailingZeros64(last)>>3 + 1
	word &= last ^ (last - 1)
	head := int(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0x7f<<28))
	cellsAt = at + length
	if length > 5 {
		head, cellsAt = smallUvarint(m, at)
	}
	if size == 0 {
		size, cellsAt = smallUvarint(m, cellsAt)
	}
	return int64(head >> codec.ItemSizeBits), cellsAt, cellsAt + size
}

// cell parses the cell at an offset. The bytes of a CellBytes end at end.
func (r run) cell(at int) (form uint64, number, end int) {
	head, n := uvarint(r, at)
	form, number, end = head&codec.CellFormMask, int(head>>codec.CellFormBits), at+n
	if form == codec.CellBytes {
		end += number
	}
	return form, number, end
}

// addItem inserts an item after all that are no later. cells come from a command, and have been checked.
func (st *store) addItem(o *object, ed *editor, time int64, cells []byte) {
	if ed.start == ed.end {
		r := run(ed.splice(0, 0, runSizesAt))
		clear(r)
		r.setItemsAt(runSizesAt)
		r.setOldest(time)
		r.setNewest(time)
	}
	stored := st.intern(o, ed, cells)
	m, start := arena.MemOf(ed.block), ed.start
	m.SetUint16(start, m.Uint16(start)+1)
	gap := time - timeAt(m, start+runNewestAt)
	if gap < 0 {
		st.insertItem(ed, time, stored)
		return
	}
	setBefore(m, start+runNewestAt+codec.TimeBytes, codec.TimeBytes, uint64(time))
	if n := len(stored); n > 0 && n <= codec.ItemSizeMask && gap < 1<<(35-codec.ItemSizeBits) {
		// The usual item fits a word.
		head, size := spreadUvarint(uint64(gap)<<codec.ItemSizeBits | uint64(n))
		bytes := uint64(stored[0]) | uint64(stored[min(1, n-1)])<<8 | uint64(stored[n-1])<<16
		m = ed.resize(ed.end, size+n)
		setBefore(m, ed.end, size+n, head|bytes<<(8*uint(size)&63))
		return
	}
	item := codec.AppendItem(st.scratch.bytes[:0], gap, stored)
	st.scratch.bytes = item
	m = ed.resize(ed.end, len(item))
	copy(m.Bytes(ed.end-len(item), len(item)), item)
}

func timeAt(m arena.Mem, at int) int64 { return int64(m.Word(at) & (1<<(8*codec.TimeBytes) - 1)) }

// insertItem places an item that is before the newest.
func (st *store) insertItem(ed *editor, time int64, stored []byte) {
	r := run(ed.bytes())
	m, at := arena.MemOf(r), r.itemsAt()
	previous, next := time, r.oldest()
	if time < next {
		r.setOldest(time)
		r.setTie(0)
	}
	for _, _, end := itemAt(m, at); next <= time; {
		var gap int64
		at = end
		gap, _, end = itemAt(m, at)
		previous, next = next, next+gap
	}
	// The head of the item that follows gets a shorter gap.
	head, replaced := uvarint(r, at)
	item := codec.AppendItem(st.scratch.bytes[:0], time-previous, stored)
	item = binary.AppendUvarint(item, uint64(next-time)<<codec.ItemSizeBits|head&codec.ItemSizeMask)
	st.scratch.bytes = item
	copy(ed.splice(at, replaced, len(item))[at:], item)
}

// dropItems drops the oldest items of the run in ed until at most keep are left, none of them before horizon.
func dropItems(ed *editor, keep int, horizon int64) {
	r := run(ed.bytes())
	count := r.count()
	if count == 0 || (count <= keep && r.oldest() >= horizon) {
		return
	}
	if keep == 0 || r.newest() < horizon {
		ed.replace(nil)
		return
	}
	start, oldest, tie, unused := r.itemsAt(), r.oldest(), r.tie(), false
	at := start
	for _, cellsAt, end := r.item(at); count > keep || oldest < horizon; count-- {
		var gap int64
		unused, at = releaseNames(arena.MemOf(r), cellsAt, end) || unused, end
		gap, cellsAt, end = r.item(at)
		oldest, tie = oldest+gap, tie+1
		if gap > 0 {
			tie = 0
		}
	}
	r.setCount(count)
	r.setOldest(oldest)
	r.setTie(tie)
	ed.splice(start, at-start, 0)
	if unused {
		dropUnusedNames(ed)
	}
}

// splitRun moves the newer half of a run's items, of which it has at least two, to a new block.
func (st *store) splitRun(ed *editor) editor {
	r := run(ed.bytes())
	count, kept := r.count(), r.count()/2
	upper := st.newBlock(r, 0)
	dropItems(&upper, count-kept, 0)

	newest, cut := r.oldest(), 0
	for i, at := 0, r.itemsAt(); i < count; i++ {
		gap, cellsAt, end := r.item(at)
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
	ed.splice(cut, len(r)-cut, 0)
	dropUnusedNames(ed)
	return upper
}

// countBefore returns how many of a run's items are earlier than a time.
func (r run) countBefore(time int64) (count int) {
	switch {
	case r.oldest() >= time:
		return 0
	case r.newest() < time:
		return r.count()
	}
	_, _, end := r.item(r.itemsAt())
	for at := r.oldest(); at < time; count++ {
		var gap int64
		gap, _, end = r.item(end)
		at += gap
	}
	return count
}

// locate returns where the i-th item starts and ends, and its time.
func (r run) locate(i int) (start, end int, time int64) {
	start, time = r.itemsAt(), r.oldest()
	_, _, end = r.item(start)
	for range i {
		var gap int64
		start = end
		gap, _, end = r.item(start)
		time += gap
	}
	return start, end, time
}

// slice returns some items, at least one, as a block of an answer.
func (r run) slice(first, end int) codec.Block {
	b := codec.Block{Newest: r.newest(), Sizes: r.sizes(), Names: r[r.nameAt(0):r.itemsAt()]}
	start, _, _ := r.locate(first)
	stop := len(r)
	if end < r.count() {
		_, stop, b.Newest = r.locate(end - 1)
	}
	b.Items = r[start:stop]
	return b
}
