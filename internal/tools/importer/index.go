package importer

import (
	"cmp"
	"math/bits"
)

// identity is a hash of what makes an event the same event in another version of a file: its ID, its time and a key.
// It is stored in clusters, so it must never change.
type identity uint64

// rowIndex lists a file's distinct events in order, and finds one by its identity. It takes about 28 bytes a row,
// as much as a map alone, which keeps no order.
type rowIndex struct {
	identities []identity
	contents   []uint32 // a hash of each row's values, to tell a repeat from a conflict
	times      []int64  // in Unix milliseconds
	slots      []uint32 // open addressing; a row's number plus one

	oldest, newest int64    // of the times
	warmed         identity // keeps the compiler from dropping the loads
}

// maxRows is what slots can number.
const maxRows = 1<<32 - 2

func (x *rowIndex) len() int { return len(x.identities) }

func (x *rowIndex) find(id identity) (row int, found bool) {
	if len(x.slots) == 0 {
		return 0, false
	}
	row = int(*x.slot(id)) - 1
	return row, row >= 0
}

// add appends a row, unless its identity is there already. Either way it returns the row that has the identity.
func (x *rowIndex) add(id identity, content uint32, time int64) (row int, added bool) {
	if 3*x.len() >= 2*len(x.slots) {
		x.resize(max(1024, 2*len(x.slots)))
	}
	slot := x.slot(id)
	if *slot != 0 {
		return int(*slot) - 1, false
	}
	x.identities, x.contents, x.times = append(x.identities, id), append(x.contents, content), append(x.times, time)
	x.oldest, x.newest = min(cmp.Or(x.oldest, time), time), max(x.newest, time)
	*slot = uint32(x.len())
	return x.len() - 1, true
}

// slot returns the slot that holds id, or the empty one where it belongs.
func (x *rowIndex) slot(id identity) *uint32 {
	mask := uint64(len(x.slots) - 1)
	for i := uint64(id) & mask; ; i = (i + 1) & mask {
		if row := x.slots[i]; row == 0 || x.identities[row-1] == id {
			return &x.slots[i]
		}
	}
}

// reserve makes room for so many rows in all. Growing by steps would take longer than the rows do.
func (x *rowIndex) reserve(rows int) {
	more := max(rows-x.len(), 0)
	x.identities, x.contents, x.times = grown(x.identities, more), grown(x.contents, more), grown(x.times, more)
	if slots := 1 << bits.Len(uint(rows+rows/2)); slots > len(x.slots) {
		x.resize(slots)
	}
}

// grown is slices.Grow, but leaves the new room untouched, so that it takes no memory unless it is used.
func grown[T any](list []T, more int) []T { return append(make([]T, 0, len(list)+more), list...) }

// warm fetches the slots of some rows, and the rows that are in their way. These misses overlap, unlike those of add.
func (x *rowIndex) warm(rows []row) {
	if x.len() == 0 {
		return
	}
	mask, sum := uint64(len(x.slots)-1), identity(0)
	for i := range rows {
		sum += identity(x.slots[uint64(rows[i].identity)&mask])
	}
	for i := range rows {
		sum += x.identities[max(x.slots[uint64(rows[i].identity)&mask], 1)-1]
	}
	x.warmed = sum
}

func (x *rowIndex) resize(slots int) {
	x.slots = make([]uint32, slots)
	clear(x.slots) // a page that is read before it is written faults twice
	mask := uint64(len(x.slots) - 1)
	for row, id := range x.identities {
		i := uint64(id) & mask
		for x.slots[i] != 0 {
			i = (i + 1) & mask
		}
		x.slots[i] = uint32(row + 1)
	}
}
