package engine

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
)

// eventID identifies one event at one entity in 80 bits, and carries a fingerprint of the event's fields.
type eventID struct {
	low         uint64
	high        uint16
	fingerprint uint32
}

// eventIDBytes is the size of an ID in the log.
const eventIDBytes = 13

// newEventID binds the ID at the start of an update's body to its entity. Its 72 bits tell one entity's events apart,
// and eight more from the key keep the much likelier collisions between entities as rare.
func newEventID(body []byte, entity uint64) eventID {
	rest := binary.LittleEndian.Uint32(body[8:])
	return eventID{binary.LittleEndian.Uint64(body) ^ entity, uint16(entity)<<8 | uint16(rest&0xff), rest >> 8}
}

func loadEventID(b []byte) eventID {
	return eventID{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint16(b[8:]), binary.LittleEndian.Uint32(b[9:]) >> 8}
}

func (id *eventID) store(b *[eventIDBytes]byte) {
	binary.LittleEndian.PutUint32(b[9:], id.fingerprint<<8)
	binary.LittleEndian.PutUint64(b[:], id.low)
	binary.LittleEndian.PutUint16(b[8:], id.high)
}

// idTable remembers event IDs. They lie in a log, in the order in which they were saved, and an index of four bytes a
// slot points into it.
//
// IDs expire in that same order, so expiry only moves head: an index slot that points before it is free. The log is
// never changed in place, so a snapshot is a copy of a range. The index is derived, and is never saved; to resize it, a
// new one is built from the log, a few IDs at a time.
type idTable struct {
	pool       *arena.Pool
	head, tail uint64 // positions of the oldest ID and of the next
	index      idIndex
	rebuilds   uint32
	pages      []arena.Ref
	lastPage   arena.Ref // a copy of the last of pages, to save a miss

	next     idIndex     // being built, if it has lines
	oldPages []arena.Ref // full-size pages of old indexes, to be freed a few at a time
	built    uint64      // the position up to which it is

	heap       *idHeap
	firstPage  uint64
	pinnedFrom uint64 // a snapshot still needs the log from here on
}

const (
	idPageBytes = 8 << 10
	idsPerPage  = idPageBytes / eventIDBytes
	maxIDs      = 1 << 29 // more would leave a slot no bits for its tag
	unpinned    = math.MaxUint64

	// buildPace is how many IDs a new index takes in for each one that is added meanwhile.
	buildPace = 64
	// buildSlice is how many it takes in at once. In long slices it finds more of its lines in the cache.
	buildSlice = 8192
)

var idPageClass = arena.ClassOf(idPageBytes)

// idHeap is what a shard's ID tables draw on.
type idHeap struct {
	heap
	secrets *secrets
}

func newIDTable(h *idHeap, start uint64) idTable {
	return idTable{pool: h.pool, heap: h, head: start, tail: start, pinnedFrom: unpinned}
}

func (t *idTable) len() uint64 { return t.tail - t.head }

// bytesFrom returns the log from a position up to end, or to the end of that page.
func (t *idTable) bytesFrom(from, end uint64) []byte {
	page := t.pool.Bytes(t.pages[from/idsPerPage-t.firstPage], idsPerPage*eventIDBytes)
	page = page[from%idsPerPage*eventIDBytes:]
	return page[:min(uint64(len(page)), (end-from)*eventIDBytes)]
}

// at returns the ID at a position between head and tail.
func (t *idTable) at(position uint64) eventID { return loadEventID(t.bytesFrom(position, position+1)) }

// find returns the position of a remembered ID.
func (t *idTable) find(id eventID) (at uint64, found bool) {
	x := &t.index
	hash := x.hashOf(&id)
	live, number := x.window(t), x.home(hash)
	for range x.lines {
		line := x.line(t.pool, number)
		scan := scanLine(line, x.tag(hash), x.tagMask, live.start, live.length)
		for matches := scan.matches(); matches != 0; matches &= matches - 1 {
			at = t.head + uint64((line[bits.TrailingZeros32(matches)]-live.start)>>x.tagBits)
			if held := t.at(at); held.low == id.low && held.high == id.high {
				return at, true
			}
		}
		if !scan.spilled() {
			break
		}
		number = x.after(number)
	}
	return 0, false
}

// prefetch asks for the line at which a search for an ID starts.
func (t *idTable) prefetch(id *eventID) {
	if x := &t.index; x.lines != 0 {
		t.pool.Prefetch(x.lineRef(x.home(x.hashOf(id))), 2*64) // a full line spills into the next
	}
}

// add remembers an ID, and reports whether it was new.
func (t *idTable) add(id *eventID) bool {
	x := &t.index
	if x.lines == 0 {
		t.resize(buildSlice)
	}
	hash := x.hashOf(id)
	return t.addAt(id, hash, x.line(t.pool, x.home(hash)))
}

// addAt is add for an ID whose hash and home in the present index are known.
func (t *idTable) addAt(id *eventID, hash uint64, line *idLine) bool {
	x := &t.index
	live, tag := x.window(t), x.tag(hash)
	slot := (live.start + live.length) | tag
	scan := scanLine(line, tag, x.tagMask, live.start, live.length)
	if scan.matches() != 0 || scan.spilled() {
		if _, found := t.find(*id); found {
			return false
		}
	}
	if at := t.tail % idsPerPage; at != 0 && len(t.pages) > 0 {
		id.store(arena.At[[eventIDBytes]byte](t.pool, t.lastPage+arena.Ref(at*eventIDBytes)))
		t.tail++
	} else {
		id.store((*[eventIDBytes]byte)(t.extend(1)))
	}
	if free := scan.firstFree(); free < idSlotsPerLine {
		line[free] = slot
	} else {
		x.insert(t.pool, x.window(t), hash, t.tail-1)
	}
	if t.resizeDue() {
		t.resize(buildSlice)
	}
	return true
}

// resizeDue reports whether to begin a new index, or to build the next slice of one.
func (t *idTable) resizeDue() bool {
	if t.next.lines != 0 {
		return t.tail%(buildSlice/buildPace) == 0
	}
	return t.len() >= t.index.limit || t.index.crowded
}

// extend returns room in the log for at least one, and up to n, more IDs.
func (t *idTable) extend(n uint64) []byte {
	if t.tail%idsPerPage == 0 || len(t.pages) == 0 {
		t.freePages(16)
		if len(t.pages) == 0 {
			t.firstPage = t.tail / idsPerPage
		}
		t.lastPage = t.heap.alloc(idPageClass)
		t.pages = append(t.pages, t.lastPage)
	}
	at := t.tail % idsPerPage
	n = min(n, idsPerPage-at)
	t.tail += n
	return t.pool.Bytes(t.lastPage, idPageBytes)[at*eventIDBytes : (at+n)*eventIDBytes]
}

// freePages frees up to limit pages of expired IDs and of old indexes, and returns how many.
func (t *idTable) freePages(limit int) (freed int) {
	for ; freed < limit && len(t.oldPages) > 0; freed++ {
		t.heap.free(t.oldPages[0], idIndexPageClass)
		t.oldPages = t.oldPages[1:]
	}
	needed := min(t.head, t.pinnedFrom)
	for ; freed < limit && len(t.pages) > 0 && (t.firstPage < needed/idsPerPage || needed == t.tail); freed++ {
		t.heap.free(t.pages[0], idPageClass)
		t.pages, t.firstPage = t.pages[1:], t.firstPage+1
	}
	return freed
}

// resize builds an index of the right size for the IDs there are now, taking in up to budget of them, and reports
// whether it is done. The old index serves until then, and has room for what comes meanwhile.
func (t *idTable) resize(budget uint64) (done bool) {
	x, pool := &t.next, t.pool
	if x.lines == 0 {
		*x, t.built = newIDIndex(t.len(), t.sizeSeed()), t.head
		x.idHasher = t.heap.secrets.idHasher()
	}
	for x.addPage(&t.heap.heap) {
		const pageCost = 256 // clearing a page takes about as long as so many IDs
		if budget <= pageCost {
			return false
		}
		budget -= pageCost
	}
	t.built = max(t.built, t.head)
	for end := t.built + min(budget, t.tail-t.built); t.built < end; {
		ids := t.bytesFrom(t.built, min(end, t.built+buildBurst))
		x.build(pool, ids, t.built)
		t.built += uint64(len(ids) / eventIDBytes)
	}
	if t.built < t.tail {
		return false
	}
	t.discard(&t.index)
	t.index, t.next = t.next, idIndex{}
	t.rebuilds++
	return true
}

func (t *idTable) discard(x *idIndex) {
	if len(x.pages) == 1 {
		t.heap.free(x.pages[0], x.pageClass())
	} else {
		t.oldPages = append(t.oldPages, x.pages...)
	}
	*x = idIndex{}
	t.freePages(16)
}

// sweep does a slice of maintenance, and reports whether more is due. cursor is its place among the table's pages.
func (t *idTable) sweep(cursor *int) (more bool) {
	const pages, moves = 512, 32
	switch {
	case t.freePages(pages) == pages:
		return true
	case t.len() == 0:
		t.discard(&t.index)
		t.discard(&t.next)
		return len(t.oldPages) > 0
	case t.next.lines != 0 || t.index.tooLarge(t.len()):
		t.resize(buildSlice)
		return true
	}
	for range moves {
		switch i := *cursor; {
		case i < len(t.index.pages):
			t.index.pages[i] = t.heap.defragment(t.index.pages[i], t.index.pageClass())
		case i-len(t.index.pages) < len(t.pages):
			page := &t.pages[i-len(t.index.pages)]
			*page = t.heap.defragment(*page, idPageClass)
			t.lastPage = t.pages[len(t.pages)-1]
		default:
			return false
		}
		*cursor++
	}
	return true
}

// forget expires every ID.
func (t *idTable) forget() { t.head = t.tail }

func (t *idTable) free() {
	t.head, t.pinnedFrom = t.tail, unpinned
	t.discard(&t.index)
	t.discard(&t.next)
	t.freePages(math.MaxInt)
}

// sizeSeed returns a number that differs from shard to shard and from time to time.
func (t *idTable) sizeSeed() uint64 {
	if t.len() == 0 {
		return 0
	}
	return loadEventID(t.bytesFrom(t.head, t.tail)).low ^ t.tail
}
