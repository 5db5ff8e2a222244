// Package dedup remembers event IDs, so that a retry is counted once.
package dedup

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/pause"
)

// ID identifies one event at one entity in 80 bits, and carries a fingerprint of the event's fields.
type ID struct {
	Low         uint64
	High        uint16
	Fingerprint uint32
}

// IDBytes is the size of an ID in the log.
const IDBytes = 13

// NewID binds the ID at the start of an update's body to its entity. Its 72 bits tell one entity's events apart,
// and eight more from the key keep the much likelier collisions between entities as rare.
func NewID(body []byte, entity uint64) ID {
	rest := binary.LittleEndian.Uint32(body[8:])
	return ID{binary.LittleEndian.Uint64(body) ^ entity, uint16(entity)<<8 | uint16(rest&0xff), rest >> 8}
}

// LoadID decodes an ID of the log.
func LoadID(b []byte) ID {
	return ID{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint16(b[8:]), binary.LittleEndian.Uint32(b[9:]) >> 8}
}

func (id *ID) store(b *[IDBytes]byte) {
	binary.LittleEndian.PutUint32(b[9:], id.Fingerprint<<8)
	binary.LittleEndian.PutUint64(b[:], id.Low)
	binary.LittleEndian.PutUint16(b[8:], id.High)
}

// Table remembers event IDs. They lie in a log, in the order in which they were saved, and an index of four bytes a
// slot points into it.
//
// IDs expire in that same order, so expiry only moves head: an index slot that points before it is free. The log is
// never changed in place, so a snapshot is a copy of a range. The index is derived, and is never saved; to resize it, a
// new one is built from the log, a few IDs at a time.
type Table struct {
	pool       *arena.Pool
	Head, Tail uint64 // positions of the oldest ID and of the next
	index      idIndex
	Rebuilds   uint32
	pages      []arena.Ref
	lastPage   arena.Ref // a copy of the last of pages, to save a miss

	next     idIndex     // being built, if it has lines
	oldPages []arena.Ref // full-size pages of old indexes, to be freed a few at a time
	built    uint64      // the position up to which it is

	// These are about the newest index: where Head stood when it was sized, and whether it got room for growth.
	headAtSizing uint64
	roomy        bool

	heap       *Heap
	firstPage  uint64
	PinnedFrom uint64 // a snapshot still needs the log from here on
}

const (
	idPageBytes = 8 << 10
	idsPerPage  = idPageBytes / IDBytes
	MaxIDs      = 1 << 29 // more would leave a slot no bits for its tag
	Unpinned    = math.MaxUint64

	// buildPace is how many IDs a new index takes in for each one that is added meanwhile.
	buildPace = 64
	// buildSlice is how many it takes in at once. In long slices it finds more of its lines in the cache.
	buildSlice = 8192
)

var idPageClass = arena.ClassOf(idPageBytes)

// Heap is what a shard's ID tables draw on.
type Heap struct {
	block.Heap
	Secrets *hashing.Secrets
}

// NewTable returns an empty table, whose first ID will have the position start.
func NewTable(h *Heap, start uint64) Table {
	return Table{pool: h.Pool, heap: h, Head: start, Tail: start, PinnedFrom: Unpinned}
}

// Len returns how many IDs are remembered.
func (t *Table) Len() uint64 { return t.Tail - t.Head }

// BytesFrom returns the log from a position up to end, or to the end of that page.
func (t *Table) BytesFrom(from, end uint64) []byte {
	page := t.pool.Bytes(t.pages[from/idsPerPage-t.firstPage], idsPerPage*IDBytes)
	page = page[from%idsPerPage*IDBytes:]
	return page[:min(uint64(len(page)), (end-from)*IDBytes)]
}

// At returns the ID at a position between head and tail.
func (t *Table) At(position uint64) ID { return LoadID(t.BytesFrom(position, position+1)) }

// Find returns the position of a remembered ID.
func (t *Table) Find(id ID) (at uint64, found bool) {
	x := &t.index
	hash := x.hashOf(&id)
	live, number := x.window(t), x.home(hash)
	for range x.lines {
		line := x.line(t.pool, number)
		scan := scanLine(line, x.tag(hash), x.tagMask, live.start, live.length)
		for matches := scan.matches(); matches != 0; matches &= matches - 1 {
			at = t.Head + uint64((line[bits.TrailingZeros32(matches)]-live.start)>>x.tagBits)
			if held := t.At(at); held.Low == id.Low && held.High == id.High {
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

// Prefetch starts to load the line at which a search for an ID begins.
func (t *Table) Prefetch(id *ID) {
	if x := &t.index; x.lines != 0 {
		t.pool.Prefetch(x.lineRef(x.home(x.hashOf(id))), 2*64) // a full line spills into the next
	}
}

// Add remembers an ID, and reports whether it was new.
func (t *Table) Add(id *ID) bool {
	x := &t.index
	if x.lines == 0 {
		t.resize(buildSlice)
	}
	hash := x.hashOf(id)
	return t.AddAt(id, hash, x.line(t.pool, x.home(hash)))
}

// AddAt is add for an ID whose hash and home in the present index are known.
func (t *Table) AddAt(id *ID, hash uint64, line *Line) bool {
	x := &t.index
	live, tag := x.window(t), x.tag(hash)
	slot := (live.start + live.length) | tag
	scan := scanLine(line, tag, x.tagMask, live.start, live.length)
	if scan.matches() != 0 || scan.spilled() {
		if _, found := t.Find(*id); found {
			return false
		}
	}
	if at := t.Tail % idsPerPage; at != 0 && len(t.pages) > 0 {
		id.store(arena.At[[IDBytes]byte](t.pool, t.lastPage+arena.Ref(at*IDBytes)))
		t.Tail++
	} else {
		id.store((*[IDBytes]byte)(t.extend(1)))
	}
	if free := scan.firstFree(); free < idSlotsPerLine {
		line[free] = slot
	} else {
		x.insert(t.pool, x.window(t), hash, t.Tail-1)
	}
	if t.resizeDue() {
		t.resize(buildSlice)
	}
	return true
}

// resizeDue reports whether to begin a new index, or to build the next slice of one.
func (t *Table) resizeDue() bool {
	if t.next.lines != 0 {
		return t.Tail%(buildSlice/buildPace) == 0
	}
	return t.Len() >= t.index.limit || t.index.crowded
}

// extend returns room in the log for at least one, and up to n, more IDs.
func (t *Table) extend(n uint64) []byte {
	if t.Tail%idsPerPage == 0 || len(t.pages) == 0 {
		t.freePages(16)
		if len(t.pages) == 0 {
			t.firstPage = t.Tail / idsPerPage
		}
		t.lastPage = t.heap.Alloc(idPageClass)
		t.pages = append(t.pages, t.lastPage)
	}
	at := t.Tail % idsPerPage
	n = min(n, idsPerPage-at)
	t.Tail += n
	return t.pool.Bytes(t.lastPage, idPageBytes)[at*IDBytes : (at+n)*IDBytes]
}

// freePages frees up to limit pages of expired IDs and of old indexes, and returns how many.
func (t *Table) freePages(limit int) (freed int) {
	for ; freed < limit && len(t.oldPages) > 0; freed++ {
		t.heap.Free(t.oldPages[0], idIndexPageClass)
		t.oldPages = t.oldPages[1:]
	}
	needed := min(t.Head, t.PinnedFrom)
	for ; freed < limit && len(t.pages) > 0 && (t.firstPage < needed/idsPerPage || needed == t.Tail); freed++ {
		t.heap.Free(t.pages[0], idPageClass)
		t.pages, t.firstPage = t.pages[1:], t.firstPage+1
	}
	return freed
}

// resize builds an index of the right size for the IDs there are now, taking in up to budget of them, and reports
// whether it is done. The old index serves until then, and has room for what comes meanwhile.
func (t *Table) resize(budget uint64) (done bool) {
	x, pool := &t.next, t.pool
	if x.lines == 0 {
		t.beginIndex()
	}
	for x.addPage(&t.heap.Heap) {
		const pageCost = 1024 // faulting a page in and clearing it takes about as long as so many IDs
		if budget <= pageCost {
			return false
		}
		budget -= pageCost
	}
	t.built = max(t.built, t.Head)
	for end := t.built + min(budget, t.Tail-t.built); t.built < end; {
		ids := t.BytesFrom(t.built, min(end, t.built+buildBurst))
		x.build(pool, ids, t.built)
		t.built += uint64(len(ids) / IDBytes)
	}
	if t.built < t.Tail {
		return false
	}
	t.discard(&t.index)
	t.index, t.next = t.next, idIndex{}
	t.Rebuilds++
	return true
}

// beginIndex sizes the next index. A table that has outgrown one while no ID expired will likely go on growing, so it
// gets more room, which halves the work of building. One that has stopped growing gets less.
func (t *Table) beginIndex() {
	ids := t.Len()
	roomy := t.Indexed() && ids >= t.index.limit && t.Head == t.headAtSizing
	if roomy {
		ids = min(ids*3/2, MaxIDs)
	} else if t.indexTooLarge() {
		ids -= ids / 7
	}
	t.next, t.built = newIDIndex(ids, t.sizeSeed()), t.Head
	t.next.IDHasher = t.heap.Secrets.NewIDHasher()
	t.roomy, t.headAtSizing = roomy, t.Head
}

// indexTooLarge reports whether to build a smaller index. A roomy one keeps its room only until IDs expire.
func (t *Table) indexTooLarge() bool {
	least := t.index.limit / 4
	if t.roomy && t.Head != t.headAtSizing {
		least *= 3
	}
	return t.index.lines > idLinesPerPage && t.Len() < least
}

func (t *Table) discard(x *idIndex) {
	if len(x.pages) == 1 {
		t.heap.Free(x.pages[0], x.pageClass())
	} else {
		t.oldPages = append(t.oldPages, x.pages...)
	}
	*x = idIndex{}
	t.freePages(16)
}

// Sweep does a slice of maintenance, and reports whether more is due. cursor is its place among the table's pages.
func (t *Table) Sweep(cursor *int) (more bool) {
	const pages, moves = 512, 32
	switch {
	case t.freePages(pages) == pages:
		return true
	case t.Len() == 0:
		t.discard(&t.index)
		t.discard(&t.next)
		return len(t.oldPages) > 0
	case t.next.lines != 0 || t.indexTooLarge():
		t.resize(buildSlice)
		return true
	}
	for range moves {
		switch i := *cursor; {
		case i < len(t.index.pages):
			t.index.pages[i] = t.heap.Defragment(t.index.pages[i], t.index.pageClass())
		case i-len(t.index.pages) < len(t.pages):
			page := &t.pages[i-len(t.index.pages)]
			*page = t.heap.Defragment(*page, idPageClass)
			t.lastPage = t.pages[len(t.pages)-1]
		default:
			return false
		}
		*cursor++
	}
	return true
}

// Forget expires every ID.
func (t *Table) Forget() { t.Head = t.Tail }

// Free frees all of the table's memory.
func (t *Table) Free() {
	t.Head, t.PinnedFrom = t.Tail, Unpinned
	t.discard(&t.index)
	t.discard(&t.next)
	t.freePages(math.MaxInt)
}

// sizeSeed returns a number that differs from shard to shard and from time to time.
func (t *Table) sizeSeed() uint64 {
	if t.Len() == 0 {
		return 0
	}
	return LoadID(t.BytesFrom(t.Head, t.Tail)).Low ^ t.Tail
}

// Load appends IDs to the log. If strict, it indexes them as it goes and refuses a repeat: no secret could spread
// copies of one ID over an index.
func (t *Table) Load(ids []byte, strict bool) bool {
	if len(ids)%IDBytes != 0 || t.Len()+uint64(len(ids)/IDBytes) > MaxIDs {
		return false
	}
	for ; strict && len(ids) > 0; ids = ids[IDBytes:] {
		id := LoadID(ids)
		if !t.Add(&id) {
			return false
		}
	}
	for len(ids) > 0 {
		ids = ids[copy(t.extend(uint64(len(ids)/IDBytes)), ids):]
	}
	return true
}

// BuildIndex indexes the IDs that were loaded in bulk.
func (t *Table) BuildIndex(between pause.Func) {
	for !t.resize(buildSlice) {
		between.Now()
	}
}
