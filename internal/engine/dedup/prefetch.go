package dedup

import "github.com/latelydb/lately/internal/engine/arena"

// The engine adds IDs in groups. These methods let it prefetch each step's cache lines for the whole group, and then call AddAt.

// Indexed reports whether the table has an index yet. The other methods of this file need one.
func (t *Table) Indexed() bool { return t.index.lines != 0 }

// Hash places an ID in the index, until Rebuilds changes.
func (t *Table) Hash(id *ID) uint64 { return t.index.hashOf(id) }

// Locate says where the search for a hash starts: at the Line that is offset bytes into the block *page. It reads
// nothing outside the table itself.
func (t *Table) Locate(hash uint64) (page *arena.Ref, offset arena.Ref) {
	home := t.index.home(hash)
	return &t.index.pages[home/idLinesPerPage], arena.Ref(home % idLinesPerPage * 64)
}

// HintTail prefetches the part of the log's last page that so many more IDs will take. A Ref past that page might lie in a
// region that the pool has yet to add.
func (t *Table) HintTail(hints *arena.Hints, ids int) {
	tail := int(t.Tail % idsPerPage * IDBytes)
	for at := tail; at < min(tail+ids*IDBytes+64, idPageBytes); at += 64 {
		hints.Add(t.pool, t.lastPage+arena.Ref(at))
	}
}

// HintSpill prefetches the lines that a full line spills into.
func (line *Line) HintSpill(hints *arena.Hints) {
	if line[idSlotsPerLine-1] != 0 {
		// It is full, or was, and the next lines often are too.
		arena.HintAfter(hints, line, 1)
		arena.HintAfter(hints, line, 2)
	}
}
