package dedup

import "github.com/latelydb/lately/internal/engine/arena"

// The engine adds IDs in groups. These methods let it ask for each step's cache lines for the whole group, and then call AddAt.

// Indexed reports whether the table has an index yet. The other methods of this file need one.
func (t *Table) Indexed() bool { return t.index.lines != 0 }

// Hash places an ID in the index, until Rebuilds changes.
func (t *Table) Hash(id *ID) uint64 { return t.index.hashOf(id) }

// HintHome asks for what Home will read.
func (t *Table) HintHome(hints *arena.Hints, hash uint64) {
	arena.HintValue(hints, &t.index.pages[t.index.home(hash)/idLinesPerPage])
}

// Home returns the line at which the search for a hash starts.
func (t *Table) Home(hash uint64) *Line { return t.index.line(t.pool, t.index.home(hash)) }

// HintTail asks for the part of the log that so many more IDs will take.
func (t *Table) HintTail(hints *arena.Hints, ids int) {
	tail := t.lastPage + arena.Ref(t.Tail%idsPerPage*IDBytes)
	for at := 0; at < ids*IDBytes+64; at += 64 {
		hints.Add(t.pool, tail+arena.Ref(at))
	}
}

// HintSpill asks for the lines that a full line spills into.
func (line *Line) HintSpill(hints *arena.Hints) {
	if line != nil && line[idSlotsPerLine-1] != 0 {
		// It is full, or was, and the next lines often are too.
		arena.HintAfter(hints, line, 1)
		arena.HintAfter(hints, line, 2)
	}
}
