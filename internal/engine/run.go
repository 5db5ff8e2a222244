package engine

import (
	"bytes"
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
func (st *store) addItem(o *object, sp *span, time int64, cells []byte) {
	if sp.start == sp.end {
		r := run(sp.splice(0, 0, runSizesAt))
		clear(r)
		r.setItemsAt(runSizesAt)
		r.setOldest(time)
		r.setNewest(time)
	}
	stored := st.intern(o, sp, cells)
	m, start := arena.MemOf(sp.block), sp.start
	m.SetUint16(start, m.Uint16(start)+1)
	gap := time - timeAt(m, start+runNewestAt)
	if gap < 0 {
		st.insertItem(sp, time, stored)
		return
	}
	setBefore(m, start+runNewestAt+codec.TimeBytes, codec.TimeBytes, uint64(time))
	if n := len(stored); n > 0 && n <= codec.ItemSizeMask && gap < 1<<(35-codec.ItemSizeBits) {
		// The usual item fits a word.
		head, size := spreadUvarint(uint64(gap)<<codec.ItemSizeBits | uint64(n))
		bytes := uint64(stored[0]) | uint64(stored[min(1, n-1)])<<8 | uint64(stored[n-1])<<16
		m = sp.resize(sp.end, size+n)
		setBefore(m, sp.end, size+n, head|bytes<<(8*uint(size)&63))
		return
	}
	item := codec.AppendItem(st.scratch.bytes[:0], gap, stored)
	st.scratch.bytes = item
	m = sp.resize(sp.end, len(item))
	copy(m.Bytes(sp.end-len(item), len(item)), item)
}

func timeAt(m arena.Mem, at int) int64 { return int64(m.Word(at) & (1<<(8*codec.TimeBytes) - 1)) }

// spreadUvarint returns the varint of a number from 1 to 2^35-1, and its size, without a branch.
func spreadUvarint(v uint64) (word uint64, size int) {
	size = int(uint(bits.Len64(v)+6) * 37 >> 8) // divided by 7
	word = v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	return word | 0x80808080&maskOf(size-1), size
}

// insertItem places an item that is before the newest.
func (st *store) insertItem(sp *span, time int64, stored []byte) {
	r := run(sp.bytes())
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
	copy(sp.splice(at, replaced, len(item))[at:], item)
}

// intern returns cells as the run in sp stores them, and counts their uses of its names.
func (st *store) intern(o *object, sp *span, cells []byte) []byte {
	if len(st.scratch.cells) <= len(cells) {
		st.scratch.cells = make([]byte, 2*len(cells)+1)
	}
	from, to, n := arena.MemOf(cells), arena.MemOf(st.scratch.cells), 0
	for at, texts := 0, o.textColumns; at < len(cells); texts >>= 1 {
		head, end := smallUvarint(from, at)
		if head&codec.CellFormMask == codec.CellBytes {
			size, name := head>>codec.CellFormBits, -1
			// Floats rarely repeat, and a name costs two moves of the items.
			if texts&1 != 0 && size >= minNameBytes && size <= maxNameBytes {
				name = useName(sp, cells[end:end+size])
			}
			end += size
			if name < 0 {
				n += copy(to.Bytes(n, end-at), cells[at:end])
			} else {
				to.SetByte(n, name<<codec.CellFormBits|codec.CellName)
				n++
			}
			at = end
		}
		for ; at < end; at, n = at+1, n+1 {
			to.SetByte(n, from.Byte(at))
		}
	}
	return to.Bytes(0, n)
}

// useName counts a use of text as a name of the run in sp, and returns its index, or -1 if there are too many.
func useName(sp *span, text []byte) int {
	m, sizes := arena.MemOf(sp.block), sp.start+runSizesAt
	names := m.Byte(sizes - 1)
	// Strings of one field often start alike, so their ends tell them apart sooner.
	wanted := arena.MemOf(text).Uint16(len(text)-2)<<8 | len(text)
	end := sizes + 2*names
	for i := sizes; i < sizes+names; i++ {
		size := m.Byte(i)
		end += size
		if m.Uint16(end-2)<<8|size == wanted && string(m.Bytes(end-size, size)) == string(text) && m.Byte(i+names) < maxNameUses {
			m.SetByte(i+names, m.Byte(i+names)+1)
			return i - sizes
		}
	}
	return addName(sp, text, end-sp.start)
}

// addName is useName for a new name. at is where the names end.
func addName(sp *span, text []byte, at int) int {
	r := run(sp.bytes())
	names := r.names()
	i := bytes.IndexByte(r.uses(), 0)
	if i < 0 {
		i = names
	}
	if i == codec.MaxNames {
		return -1
	}
	if i < names {
		at = r.nameAt(i)
		r = sp.splice(at, 0, len(text))
	} else {
		r = sp.splice(at, 0, 2+len(text))
		copy(r[runSizesAt+2*names+2:], r[runSizesAt+2*names:at])
		copy(r[runSizesAt+names+1:], r[runSizesAt+names:runSizesAt+2*names])
		r[runNamesAt]++
		r.setItemsAt(at + 2)
		at += 2
	}
	copy(r[at:], text)
	r.setItemsAt(r.itemsAt() + len(text))
	r.sizes()[i], r.uses()[i] = byte(len(text)), 1
	return i
}

// releaseNames takes back the uses of a run's cells from at to end, and reports whether a name lost its last.
func releaseNames(m arena.Mem, at, end int) (unused bool) {
	for uses := runSizesAt + m.Byte(runNamesAt); at < end; {
		var head int
		head, at = smallUvarint(m, at)
		switch head & codec.CellFormMask {
		case codec.CellName:
			left := m.Byte(uses+head>>codec.CellFormBits) - 1
			m.SetByte(uses+head>>codec.CellFormBits, left)
			unused = unused || left == 0
		case codec.CellBytes:
			at += head >> codec.CellFormBits
		}
	}
	return unused
}

func dropUnusedNames(sp *span) {
	r := run(sp.bytes())
	at := runSizesAt + 2*r.names()
	sizes, uses := r.sizes(), r.uses() // shrinking doesn't move the block
	for i, size := range sizes {
		if uses[i] > 0 {
			at += int(size)
		} else if size > 0 {
			sizes[i] = 0
			r.setItemsAt(r.itemsAt() - int(size))
			sp.splice(at, int(size), 0)
		}
	}
}

// dropItems drops the oldest items of the run in sp until at most keep are left, none of them before horizon.
func dropItems(sp *span, keep int, horizon int64) {
	r := run(sp.bytes())
	count := r.count()
	if count == 0 || (count <= keep && r.oldest() >= horizon) {
		return
	}
	if keep == 0 || r.newest() < horizon {
		sp.replace(nil)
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
	sp.splice(start, at-start, 0)
	if unused {
		dropUnusedNames(sp)
	}
}

// splitRun moves the newer half of a run's items, of which it has at least two, to a new block.
func (st *store) splitRun(sp *span) span {
	r := run(sp.bytes())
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
	sp.splice(cut, len(r)-cut, 0)
	dropUnusedNames(sp)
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

// validRun reports whether untrusted bytes are a run that the code here could have made.
func validRun(r run) bool {
	if len(r) == 0 {
		return true
	}
	if len(r) < runSizesAt || r.names() > codec.MaxNames || len(r) < runSizesAt+2*r.names() || r.itemsAt() >= len(r) ||
		r.itemsAt() != r.nameAt(r.names()) {
		return false
	}
	var uses [codec.MaxNames]int
	count, time := 0, r.oldest()
	for items := codec.NewReader(r[r.itemsAt():]); items.More(); count++ {
		gap, cells := items.Item()
		if items.Failed() || gap >= 1<<(8*codec.TimeBytes) || !countNames(cells, &uses) {
			return false
		}
		if count > 0 {
			time += int64(gap)
		}
	}
	for i, n := range uses {
		if i < r.names() && n == int(r.uses()[i]) && (n == 0) == (r.sizes()[i] == 0) {
			continue
		}
		if i < r.names() || n > 0 {
			return false
		}
	}
	return count == r.count() && time == r.newest()
}

// countNames adds the uses of names in untrusted cells, and reports whether they are sound.
func countNames(data []byte, uses *[codec.MaxNames]int) bool {
	cells := codec.NewReader(data)
	for cells.More() {
		if form, name, _ := cells.Cell(); form == codec.CellName {
			if name >= codec.MaxNames {
				return false
			}
			uses[name]++
		}
	}
	return cells.Done()
}
